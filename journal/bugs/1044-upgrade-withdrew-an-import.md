# 1044. The upgrade withdrew an imported adapter that nobody had rolled back

**Found by** a model testing the operator's tools.

**How it showed.** Two tasks began from one import, and one had a night released by hand. After the upgrade, the other's device dropped its adapter and answered from the base model.

**Cause.** 0.2.0 does not record what a rollback withdrew. The converter took any former release below the latest order for withdrawn, unless a review had passed it. An import has no review.

**Fix.** It also spares weights with no review that were first offered before the order's own.

**Test.** `test_an_order_withdraws_no_earlier_release_though_it_has_no_review_as_an_import_has_none`.

**Cost.** None.
