# Small tasks and small fleets

## Waiting ends

Promises F4 and R10 ask that a small task be trained, and in no other task's cluster. Only a cluster of its own does both ([bug 1260](bugs/1260-a-small-task-waited-for-ever.md)).
