# An error showed a password

**Seen.** `atoll import valkey://ana:PASSWORD@host` printed the whole address, as a file that does not exist. So did such a URL given to `restore`, `--resp`, `--seed` or `--config`, or as a stray argument. A `/` in a password showed the rest of it as a bad database.

**Cause.** Errors quote what was typed, and only the path for `redis://` had been made careful.

**Fix.** The one place that prints an error hides everything from `:/` to the line's last `@`. `--resp` refuses a URL before a comma can split its password, and `import` takes `valkey://`. `TestNoErrorShowsThePasswordOfAnAddress` failed in 33 ways before.

**Left.** `--show-settings` still prints a URL that was typed as a setting, since showing values is its job. A login with no scheme, as in `ana:PASSWORD@host`, is taken for a file's name and quoted.
