"""`bodega bench`: checked, pre-tagged load through the real protocol on a temporary cluster."""
