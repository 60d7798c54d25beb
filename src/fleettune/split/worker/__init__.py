"""A machine's one worker: a head that has no network, and an engine process for each core or GPU."""
