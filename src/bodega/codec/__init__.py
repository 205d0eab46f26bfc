"""Encodes and decodes the rotated blocks that protocol/rotated_blocks.py defines."""
