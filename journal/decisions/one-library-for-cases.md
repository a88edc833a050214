# One library for the cases

**Problem.** The 358 cases used ten libraries. Each had its own Redis client, names for errors and way to exit, and most were named after whoever had found the bugs.

| Option | Result |
|---|---|
| One class for every mesh | Not tried. The libraries differ in when a mesh counts as ready, in seeds and in Nagle's algorithm, and a trigger can rest on any of those |
| **One client and one verdict, and a module for each kind of mesh** | `up`, `byhand` and `relayed` replace eight libraries. `disk` and `stress` keep their own nodes. With the set-up that 14 cases had copied, that is about 1,200 lines fewer |

A script did the renaming, and every case then ran.

**What went wrong on the way.** The script took `os.pipe` for the client's `pipe`, and gave the asyncio cases the blocking client. Running showed both. It would not have shown the third: in one library a refusal had been an exception, which equals no other. As text, two nodes' refusals could have passed for agreement. Two cases now rule that out themselves.
