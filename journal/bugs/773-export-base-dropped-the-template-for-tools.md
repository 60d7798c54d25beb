# 773. `export-base` dropped the template for tools

**Found by** a model trying other projects' public bug reports.

**How it showed.** `llama-server` wrote a prompt with no tools in it, on which the adapter was never trained.

**Cause.** Only the default template was written to a GGUF file, or read from one.

**Fix.** Both are.

**Test.** `test_a_template_for_tools_is_exported_beside_the_default_one`.

**Cost.** None.
