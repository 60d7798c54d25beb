# Versions by a budget
