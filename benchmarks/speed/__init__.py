"""How fast a step and a night are, beside the peer."""
