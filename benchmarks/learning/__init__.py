"""How much a night learns: the product's halves and merge in one process, beside the baselines."""
