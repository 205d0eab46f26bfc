"""Runs that train each passage once: splitting, identity, and the segments that trainers get."""
