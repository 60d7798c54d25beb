# 470. A split server took itself for its paused worker

**Showed.** A worker's head was paused. After 15 s the split server that had started it killed itself, and devices stood still for 17 to 21 s.

**Found by.** The promise check, seed 803.

**Cause.** A Unix socket's peer is the process that last listened on it, which was the starter.

**Fix.** The starter only binds the socket, and the worker listens.

**Test.** `test_a_paused_worker_is_replaced_and_its_split_servers_go_on`, in `tests/split/test_worker_lifetime.py`.
