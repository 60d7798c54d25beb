# A round of 100,000 devices

## The question for many machines

A real device process holds 20 MB in mid-night, so this machine holds a few thousand, and 100,000 need 2 TB. Light devices stand in for one moment at a time, and themselves fill four cores at 20,000.
**Does one round take 100,000 real devices from the census to the verdict, under faults, with no promise broken and 99% of normal devices merged in full?**
The smallest cluster that holds them has 75 machines of 32 GB for the devices, and 11 for the servers.
