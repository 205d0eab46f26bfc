"""Extracts the plain text of TEI, ALTO and EPUB files, for `bodega extract`."""
