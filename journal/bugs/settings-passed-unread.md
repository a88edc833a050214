# Settings passed unread

| Seen | Cause | Fix |
|---|---|---|
| Settings after a `---` in the config file had no effect, and no error. Scenarios did the same. | Only the first YAML document was read. | A second one that is not empty is refused, with its line. |
| `--solo` with `--role cache` was accepted. | The check ran before the role was parsed. | It runs after. |
| `--show-settings` passed a bad `--allow-origin`. | Only a start parsed origins. | `node.Check` does too. |

`TestConfigMistakesAreNamed` and `TestShowingTheSettingsRefusesWhatAStartWould` failed on each.
