# 1157. The environment moved the bucket, and a line break in a key was accepted

**Found by** a model testing buckets.

**How it showed.** With `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` or `AWS_SKIP_SIGNATURE` set for another program, a node could not read its blobs. A line break in a key made the client panic.

**Cause.** The client takes from the environment whatever it is not given. Keys went into headers unchecked.

**Fix.** Both settings are given. A key's id or a token that no header can hold is refused, with the file's name.

**Test.** `test_another_programs_settings_in_the_environment_hide_no_blob`, `test_a_line_break_in_a_buckets_key_is_refused_with_the_files_name`.

**Cost.** None.
