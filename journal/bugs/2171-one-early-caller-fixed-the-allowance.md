# 2171. One early caller fixed a first night's allowance

**Showed.** A first night's roll call counted one device, and fixed the allowance at 400 where 8,000 was due. Every device trained at a weight of 0.15.

**Found by.** A model that tried uneven fleets. It was seen once, and no record of that night was kept. The cause below is one way to the same allowance, shown in a test.

**Cause.** The roll was called 20 s after the opening, unless another device had called in the last 10 s. Devices that have never called count as empty. The one caller could not even train then, since it still had to wait for its quorum.

**Fix.** The roll is called only once its caller has been admitted in company, just before the first leg. So it counts a quorum at least, and the wait for a growing fleet begins from that quorum's last call.

**Test.** `test_a_new_fleet_that_calls_slowly_is_not_held_to_the_least_allowance[one far ahead]`.

**Limit.** A quorum that calls over 10 s before half of the fleet still fixes the least allowance, as does one that trains before the rest have joined. Waiting for half of the fleet would cost five minutes on each first night with most devices off. Raising the allowance later would let a late crowd raise it. Neither was built.
