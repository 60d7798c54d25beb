"""What a device knows of the training that holds and rollbacks have set aside.

The table `stints` has what it last heard of each, since the ledger forgets them. `unsaved_passes` has the rows that a
cut-off leg taught, and that were trained anew since its stint was set aside. Those rows are in two stints.
"""

from fleettune.device.examples.database import Row

AWAITS_RETRAINING = f"""(rows.state = {Row.SAVED} AND EXISTS (
    SELECT 1 FROM stints WHERE stints.cluster = rows.cluster AND rows.leg BETWEEN first_leg AND last_leg AND NOT is_back
) AND rows.id NOT IN (SELECT copy_of FROM rows WHERE copy_of AND +state != {Row.DROPPED}))"""
WITH_PASSES_BACK = """SELECT row FROM unsaved_passes JOIN stints USING (cluster)
    WHERE leg BETWEEN first_leg AND last_leg AND is_back"""
