"""One module for each promise. `check_run` looks at the whole run, and `check_device` at one device's history."""
