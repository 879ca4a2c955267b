# Smaller ways in which the page misled

**Found by** a model, by using the page of `aeb6ae80` in Chromium against seven servers. Other models found the last two later. The tests are in `tools/browser-test`. No fix costs anything.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An empty file was told to choose columns, with no button | No header counted as an unknown one | It is called empty | `files.test.js` |
| A plain title gave an error for each row, with a command | Its findings were unfolded | It is one question, with buttons | The same |
| A greeting below a notice was "its proof is damaged" | The message had one cause | It names both | The same |
| 90 days were "Kept", though 30 apply | The field had no limit | It has | `lasting.test.js` |
| "Did not match" had no side, and stopped at 500 rows | | It has, and points to the statement | `from-disk.js`, for the side |
| Recovery with an id that lacks its country advised a new key | It showed the servers' refusal | It asks for the whole id | `from-disk.js` |
| A client's page lacked its name, and a new client needed a restart | The folders were read once | Each look reads them | `clients.test.js` |
| "You owe" left out what is held back | It sums one list | It says so | `book.test.js` |
| A refusal spoke of `Old.csv` | Each sentence got a capital | Not if it begins with a file's name | `a_refused_export_is_not_called_saved_once_a_later_change_is` |

A notice still prints `H 2 2026` as `H_2_2026`. That keeps its giver from faking a column with spaces, and other words would void the notices that firms hold.
