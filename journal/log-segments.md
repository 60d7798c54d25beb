# The log in segments of our own
