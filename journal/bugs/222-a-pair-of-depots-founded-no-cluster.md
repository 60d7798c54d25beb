# 222. Two depots of a new task founded no cluster, or one each

**Mended** by [the census](../census.md), which hears both devices before it founds anything. What follows is from before.

**Showed.** Two devices took up one task, and a stock answer was 10% of one's lines and 60% of the other's. Among twelve devices they were refused night after night. Among four, each got a cluster.
Before [the fix that caused it](211-a-centre-between-tasks-kept-a-cluster.md) they had one cluster on their first night.

**Found by.** A tester of that fix.

**Cause.** The two lay 0.4 apart, so they were cut into parts, and neither was a quorum.

**Fix.** In a fleet of over ten, a group of which no part is a quorum is proposed whole, unless its parts are further apart than depots are.

**What is left.** Two labelling tasks lie 0.5 apart too, and their prompts' part of a fingerprint is all noise. The same rule was tried in small fleets: of 80 simulated ones with four devices and three tasks,
38 then put two tasks in one cluster, against none. So there the parts stay apart, and each device founds its own.

**Test.** `test_two_depots_of_a_new_task_found_one_cluster_though_only_one_often_gives_a_stock_answer`.

**Cost.** In a larger fleet, two lone devices of two labelling tasks can again found one cluster for both.
