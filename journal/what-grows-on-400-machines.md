# What grows on 400 machines

## Problem

`466d64c3` took 25.5 and 24.7 s for a night on 400 one-core machines whose floor was 11.7 s, and 20.6 to 22.0 s for the same share on 96. Every node logged its timeline. These are a worker's mean seconds.

| | 96 | 400 |
|---|--:|--:|
| In its process | 7.0 | 7.3 |
| In the tunnel, and stolen by the hypervisor | 9.4 | 11.7 |
| Idle, up to the end | 3.4 to 4.5 | 4.9 to 5.0 |
| Calls that it made | 750 | 1,450 |

On 400 machines the idle seconds had four causes.

| | s | Seen |
|---|--:|---|
| The start | 1.3 | The coordinator's core was full for 3.5 s, with 3,000 calls. The listing waited for the scheduler after each page, and each page's tasks went out one to a call. After 1.25 s over half of the nodes had no task. |
| The last tasks | 0.6 | The median node's ended at 10.4 s, and the last at 12.1. The last round of pulls took up to 1.7 s, since those that waited for a busy source held its places. |
| Guests | 0.4 | They built 22% of the shards. Fetching from the owner took 0.55 s, and 1 s for one in ten. |
| The end | 2.1 | The last builds were guests', of 2 to 3.8 s. Their keys were then checked by way of the coordinator. The last hashing took 0.5 to 0.6 s, most of it for its 400 calls. |

A pull costs about 0.7 ms beyond its bytes, and a list with its report costs the coordinator 1.3 ms.

## What was built

*Processes* are 72 nodes on eight busy cores, with 80,000 small files, in one run each. The *model* is [that of the scheduler](lists-of-work.md#the-model), in seconds lost. No change has been timed by itself on machines.

| Change | Its own figure |
|---|---|
| A few nodes relay calls that go to all, such as the last hashing. A call that fails or is late there is made again directly (b0770034). | 20 calls in place of 400. Among processes the coordinator made 1.0 calls a node, where these had taken over 8. |
| In a crowd, a quiet peer is probed later. The verdict comes as soon as before (b0770034). | Pings were 15% of the coordinator's frames. Among 400 the first comes after 1.75 s, not 1 s, which is longer than a build. |
| A task's files are packed, for its worker and in the plan (3817e136). | 230 bytes a file became under 64. Among processes, with the two above, the coordinator took 3.8 CPU seconds for 4.8, and the claim 0.15 s for 0.53. |
| A link's check ends once its peers have cleared it (bed9c6cd). | Not measured. The checks were 45 echoes of 128 KiB each way for a node. |
| A node asks for its next build during the read-back (5175b0eb). | It hides the 0.2 to 0.3 s that nodes on 96 machines waited before their last builds. Not measured. |
| A guest that is out of work has its keys checked without the coordinator (5175b0eb, 76adf84e). | Those checks had begun 0.5 to 0.8 s after their builds. Not measured. |
| The listing waits for no scheduler, decodes one page at a time on one core, and passes tasks on in gulps (ede86f1b, 10ef1103). | 400 fewer messages in the model of 399, and no time: the model lacks the wait. On 96 machines the listing took 0.9 to 1.1 s, against 1.4 to 2.1 on another fleet. |
| A source sends what it has before its last task ends, and its pull then frees its place. A lull cuts an earlier round short (2dc046f8). | Not measured |
| No early round has pulls under 160 KiB (52f18d55). | By arithmetic, up to 400 pulls or 0.3 s for a node that idles at the start |
| A guest asks the sources if the owner is 1.5 times as slow as usual, or the end is near (2dc046f8). | The first rule alone: 4.17 to 3.55 in a model of 399 with the cost of forwarding, and 2.86 to 2.36 in that of 96 |
| Early tasks stop growing at 60 MB, and a slow node's task is repeated sooner (10ef1103). | In the model of 999, 8.7 to 7.3, and 8.8 to 7.6 for a looser form of the second. Nothing at 399. |

## On 96 machines, no gain

`6a8a99e6` had most of these, and took 22.6, 24.7 and 22.2 s. `466d64c3` then took 21.1, 23.0 and 22.3 s on the same machines.
Two machines there needed 4 to 12 s for a build. In the longer tails one quick node had checked 21 shards' keys beside its own builds, and up to five at once took 3 s each.
Guests waited for those checks, and so looked like builds to repeat. That is why 76adf84e leaves all but a node's last check to the coordinator again.

## On 400 machines, no gain shown

Another fleet ran all of these, with other changes. Its nights took 35.7, 29.2, 27.1 and 27.2 s. No older commit ran there, and fleets differ by more than that, so only the counts compare.
Its stores were slower: nodes idled for a quarter of seconds 2.5 to 5.5 with all their slots full.

| | The first fleet's third night | This one's fourth |
|---|--:|--:|
| Under ten nodes had no task from, s | 2.5 | 1.5 |
| The coordinator's calls | 11,000 | 8,400 |
| A worker's calls | 1,450 | 1,660 |
| A worker's idle seconds between the first builds and the tail | 0.3 | 0.1 |
| From the median node's last task to the end of all, s | 1.4 | 1.7 |
| From the median node's last check to the end of all builds, s | 1.56 | 1.65 |
| The last hashing, s | 0.64 | 0.36 |

**Sparing owners may cost more than it saves.** It adds about 500 pulls a node, or 0.35 s, and the tail is no shorter. The model charged a guest for its pulls, but not the sources. The next fleet should try it without the rule for the end.

## Losing a node

24 nodes on the virtual clock lost one's power while all were held at a step. These are the seconds from then to the night's end, before any of this (6e1913a7) and after.

| Held before | Before | After |
|---|---|---|
| The input | 1.4 to 1.7 | 1.4 to 1.7 |
| The builds | 2.5 | 2.3 to 2.4 |
| The prepares | 2.7 to 3.9, mean 3.45 | 3.7 to 4.25; with 6d02bcfb, 3.3 to 3.6 |
| The publication | 0.26 | 0.26 |

I did not find which change had raised the third. Turning off the early request or the direct check left it as it was. In both versions a build that replaced the lost node's began after 2 s of silence,
and then waited 2 s for that node's outputs. Such a pull now ends with the node's lease.

## What lost

- **More short tasks** (ede86f1b, reverted in 18a58a9e). Only the tasks that follow the listing can be short, so in a fleet those had 2.5% of the input and not 8%. Restoring the share raised the model's loss at 399 from 2.05 to 2.88, for 2,000 more messages.
- **Asking for the last tasks in twos** (10ef1103, reverted in 6bd22783). It saved 14% of the messages, and lost 0.1 s.
- In the model only: two tasks at once in place of three, dealing 80 or 85% ahead, repeating builds by their expected end, and other handicaps for guests. None gained 0.2 s at 399.
  Sending a repeated build's copy to its straggler only after the prepare gained 0.2 to 0.3 s, and was not built.

## Wrong guesses

- **That messages are why the model fails at 999.** With free messages it still lost 7.7 s, since tasks had grown to 100 MB and a slow node held three. With tasks of 40 MB it loses 2.3 s if messages are free, and 8.5 to 14 s if they are not. So both are.
- **That 260 processes with sleeping tasks could time the start.** With 0.8 ms burnt for each of the coordinator's packets they starved as the fleet had, but equal runs differed by 2 s on a shared machine.

## What stands in the way

- **The bytes.** A worker moves 1.54 GB at 6 ns a byte, and its process takes 7 s more. On 96 machines that is 16.4 s with no idle time, where 1.25 floors are about 15.
- **The shuffle by node, and one stream for each pair or replica, were not built.** [The earlier figures](lists-of-work.md#not-built) stand. A lasting stream would save the requests of about 800 pulls a node, which I put at 0.2 to 0.5 s.
- **1,000 nodes.** The tasks alone lose about 7 s in the model, at about 20 messages a node. Relays cannot carry lists, since a lost one would stop the work of thirty nodes. It needs deputies that each schedule a part of the fleet, and lists that outlast their call.
- **Checks of keys are missing from the forecast,** so the one quick node of a slow group keeps builds that it should give up.
- **The first night** on those 400 machines took 42 s. The metas found 125 nodes slow, probably because all pairs were first connecting, and two workers' outputs were given up. That is not fixed.

[Where the time goes](where-the-time-goes.md#at-full-size-again) has the control that the second fleet ran afterwards.
