# One library for the cases

**Problem.** The 358 cases used ten libraries. Each had its own Redis client, names for errors and way to exit, and most were named after whoever had found the bugs.

| Option | Result |
|---|---|
| One class for every mesh | Not tried. The libraries differ in when a mesh counts as ready, in seeds and in Nagle's algorithm, and a trigger can rest on any of those |
| **One client and one verdict, and a module for each kind of mesh** | `up`, `byhand` and `relayed` replace eight libraries. `disk` and `stress` keep their own nodes. With the set-up that 14 cases had copied, that is about 1,200 lines fewer |

A script did the renaming, and every case then ran.

**What went wrong on the way.** The script took `os.pipe` for the client's `pipe`, and gave the asyncio cases the blocking client. Running showed both. It would not have shown the third: in one library a refusal had been an exception, which equals no other. As text, two nodes' refusals could have passed for agreement. Two cases now rule that out themselves.

## Runs

Five to eight cases shared two cores, where the runner gives each four.

| Run | Result |
|---|---|
| The 326 fixed cases | 291 held at first. Of the rest, 29 met the script's mistakes, two lacked a library or the right folder, and three missed their set-up. Those held when run again. `unread-replies` broke |
| The 32 open cases | 31 broke, and `long-histories-are-slow` held |
| All 358 against release 0.2.0, to see that the triggers still work | 243 broke. The other 115 then ran with the old libraries, and 109 gave the same verdict |
| Five of the six that differed, three more times each | 12 of 15 broke with either library, and each at least once, so they are races. The sixth is open, and breaks on today's build |
| 225 of the controls, until time ran out | 216 held. The other nine are of open cases of resends: they too resend with no fault, which now counts twice. Five were tried with the old libraries, and failed alike |

**Not mended.** In `unread-replies`, 200 connections ask for large replies and read none. Alone on two cores, that changed the epoch in 2 of 8 runs, and in 1 of 8 with the old libraries. No write failed. It is now an open case.
