# A script's own error passed for a refusal

**Found by** reading the code.

**How it showed.** A script that wrote, and then returned `NOPERM`, `NOSTOCK` or `NOSHARE`, got status 403 or 409. Those say that nothing was written. Any other first word was left out of the message.

**Cause.** `NOPERM` was missing from the codes that the app port puts behind `ERR`, and HTTP took any first word for its own.

**Fix.** `NOPERM` is among them. Over HTTP, every script's error has status 400 and its whole text. On the app port the other words stay as the script gave them, as in Redis.

**Test.** `TestAScriptRunsOverHTTP`.

**Cost.** None.
