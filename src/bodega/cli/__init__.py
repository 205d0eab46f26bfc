"""The bodega command."""
