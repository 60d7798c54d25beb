"""Answers check-ins, and gives devices their legs."""
