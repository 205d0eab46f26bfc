"""The code that only the stored data of earlier releases needs. docs/upgrades.md has the operator's steps.

Each subpackage belongs to the layer whose name it has, so this module must import none of them.
"""
