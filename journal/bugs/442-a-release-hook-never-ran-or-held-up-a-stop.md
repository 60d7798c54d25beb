# 442. A release hook was never run, or held up a stop

**Showed.** An `async` function as `on_release` was never awaited, and the release was noted as told. A command that did not end kept a device running after SIGTERM.

**Found by.** Following the manual from a wheel.

**Cause.** Any call that returned counted as done, and the wait for a command looked only at its five minutes.

**Fix.** `Trainer` refuses such a function. A stop kills the command within two seconds, and the next start runs it again.

**Test.** `test_a_callback_that_would_never_run_is_refused`, `test_a_device_with_only_its_own_dependencies_keeps_a_gguf_tells_the_application_and_answers`.
