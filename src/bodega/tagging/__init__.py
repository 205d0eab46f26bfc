"""Record normalization, keyed tag schemes and the key service."""
