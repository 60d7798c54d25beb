"""Clustering, planning, pacing and the round's clock."""
