# 440. llama.cpp cut a conversation into other tokens than were trained

**Showed.** After a night on a small random Phi-3, `ask` and PEFT gave one label, and llama.cpp gave `ending_top_up`, which is none. It read 17 tokens where they read 11.

**Found by.** Following the manual from a wheel, with a tokenizer made like Phi-3's.

**Cause.** `export-base` was tested on plain text only. llama.cpp keeps the white space that Phi-3's special tokens drop, unless the file is named for that family.
It puts a space after every special token or nowhere, and a start token before every prompt or none. Nor did the command ask whether the deployment's pairs have one.

**Fix.** The file's switches are set for conversations, and the command prints what a plain prompt must then spell for itself.

**Test.** `test_llama_cpp_is_given_the_tokens_of_training_for_a_conversation_and_for_a_pair`.

**Cost.** The command needs the store to be up.
