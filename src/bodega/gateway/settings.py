"""The section [settings.gateway]."""

import msgspec


class GatewaySettings(msgspec.Struct, frozen=True):
    # Lets HTTP caches fetch encrypted model chunks, so that the servers send a version once per cache instead
    # of once per member. It is off because the gateway then parses HTTP from peers without a certificate.
    # Turn it on if many members share a site or a CDN (journal/http-caches.md).
    serves_http_caches: bool = False
