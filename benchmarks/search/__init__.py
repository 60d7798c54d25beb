"""The simulation by which the recipe of the shared server half was chosen."""
