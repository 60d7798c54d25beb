# 94. A model's template for tools was ignored

**Showed.** A conversation with `tools` was rendered with the default template, where transformers takes the one named
`tool_use`.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Only the default template was read from the model's folder.

**Fix.** Both are read and given to devices, and the one for tools is used whenever an example has tools.

**Test.** `tests/model/test_as_transformers.py`, `test_a_template_for_tools_is_used_with_tools`.

**Cost.** Devices download one more template.
