"""The start gate, which holds a store node back until its disk is known to be safe to run on."""
