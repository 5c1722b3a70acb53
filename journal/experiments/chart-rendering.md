# Drawing 2,000 ship visits in the browser while 2,000 edits a second arrive

**Decision:** The berth chart is drawn with React and SVG, not on a canvas. It renders only what is visible, merges
crowded ships into a few paths, and scrolls with a single transform. **Commit:** `808b4cc`, then `ac0a2fb`. **Status:**
still holds.

**The problem.** The planners' page must draw a board of 2,000 calls (visits of ships) at 60 frames a second. A frame
lasts 16.7 ms, and about 33 edits arrive in each. The client library already notifies React only once a frame, and keeps
the same object for a call that has not changed. The question was whether React and SVG could do the rest, or whether
the chart needed a canvas, and with it its own text, focus handling and accessibility.

**How we measured.** `npm run frames` in `web/board`: five real servers, a board with 20 berths, 40 cranes
and 2,000 calls, and an open-loop stream of amendments to random calls. The history is open, and the
browser checks the hash of every edit. It records the gaps between animation frames, and the main thread's
busy time. "Scrolling" turns the wheel in every frame. Chromium 156, headless and with no GPU, at
1440 × 860, shared a 32-core machine with the servers and with much other work.

**What we tried**, as frames a second, and in brackets busy ms a frame. These are single runs of 3 or 4 s
at a load average of 24 to 40, so only large differences mean anything.

| | 4 days in sight | 4 days, scrolling | all 2,000 in sight | all, scrolling |
| --- | --- | --- | --- | --- |
| Every call is a memoised element, on a sheet | 11 (103) | 11 (97) | 27 (38) | 29 (35) |
| Only the calls in sight are | 60 (8) | 60 (9) | 37 (27) | 42 (23) |
| And a crowd is a few paths, but no sheet | 60 (8) | 41 (24) | 60 (10) | 57 (16) |
| All three | 60 (9) | 60 (9) | 60 (11) | 59 (15) |

**What we chose.**

- *Only what is in sight.* A scan of all calls in each frame finds it. No index was needed.
- *A crowd is a few paths.* Beyond 240 calls in sight no label could be read anyway, so each colour becomes
  one path. Selected, pending and hit calls stay elements of their own. Pointing is computed from the plan
  and never asks the DOM, so a ship in a crowd can still be dragged.
- *Scrolling slides a sheet.* Ships are placed on a sheet that is 8,192 px long, and one transform moves it.
- The history redraws four times a second and the overview twice. Colleagues' cursors have their own layer.

**The wrong guess.** The first version placed each ship relative to the left edge, on the guess that
redrawing a hundred-odd ships would take about 3 ms. Scrolling then cost 24 ms a frame with four days in
sight, and 35 ms with six. It is the third row. The first two rows were made afterwards, by taking the
other measures out, to see that they earn their place.

**The result**, 10 s a row, at a load average that fell from 75 to 41. The page received 1,996 to 2,012
edits a second in every row.

| in sight | frames/s | p50 ms | p99 ms | longest ms | busy ms a frame |
| --- | --- | --- | --- | --- | --- |
| 4 days | 59.7 | 16.7 | 16.8 | 33.3 | 9.5 |
| 4 days, scrolling | 60.0 | 16.7 | 16.8 | 33.3 | 10.8 |
| 6 days | 60.1 | 16.7 | 16.8 | 16.8 | 9.8 |
| 6 days, scrolling | 60.1 | 16.7 | 16.8 | 16.8 | 10.9 |
| 3 weeks | 60.1 | 16.7 | 16.8 | 16.8 | 8.4 |
| 3 weeks, scrolling | 59.1 | 16.7 | 33.3 | 33.4 | 11.8 |
| all 2,000 | 59.1 | 16.7 | 33.3 | 33.4 | 13.2 |
| all 2,000, scrolling | 52.7 | 16.7 | 33.4 | 50.0 | 17.1 |

So we did not try a canvas. Scrolling with everything in sight drops one frame in eight.

A second run, after small changes to the labels and at a load average that rose from 55 to 90, was worse:
60.1, 57.3, 59.9, 46.9, 58.8, 55.4, 49.1 and 52.2 frames a second, in the order above, with a worst p99 of
67 ms and a longest frame of 83 ms. A third, at a load average that rose from 18 to 35, had 60 frames a second
and a p99 of 16.8 ms in every row, a longest frame of 33 ms, and 6.5 to 11.7 busy ms a frame.

We have no run on a quiet machine, nor with a GPU. Also not measured:
continuous zooming, which does redraw every ship in sight, and the time until pixels reach a real screen.
