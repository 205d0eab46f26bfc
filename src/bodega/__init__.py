"""Bodega: a private dedup-while-training claim registry."""
