# A light owner

## Memory
