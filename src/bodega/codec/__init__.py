"""Encodes and decodes the rotated blocks that protocol/model/rotated_blocks.py defines."""
