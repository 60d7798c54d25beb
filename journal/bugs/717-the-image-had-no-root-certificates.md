# 717. The image had no root certificates

**Found by** a model reading the software that the project builds on.

**How it showed.** With the system's roots hidden, as in the image, store nodes with a bucket ended again and again, and no model could be downloaded by name.

**Cause.** Only the build stage installed `ca-certificates`.

**Fix.** The stage that all others begin from installs it. No image was built to check this.

**Test.** `test_every_stage_of_the_image_has_the_root_certificates_that_buckets_and_the_hub_need`, which reads the `Containerfile`.

**Cost.** One more package in the image.
