"""Recipes: the model and the tokenizer that a run's operator has described (docs/recipes.md)."""

from bodega.integrations.recipes.loading import LoadedRecipe, load_recipe

__all__ = ["LoadedRecipe", "load_recipe"]
