# What the fixes of format 13 cost an edit

The fixes added a check of each request's fields, an era to the libraries' edits, and a list of boards to the log's marks. So we timed `7e778559` and `f1c36776` alternately, three times each, on a quiet machine with 32 cores:

    bench/curve --systems tessera --rates "30000 75000" --rounds 1 --seconds 12

Each cell has the p50 and the p99 in milliseconds, and the servers' CPU for an edit in microseconds.

| round | 30,000/s, before | after | 75,000/s, before | after |
| --- | --- | --- | --- | --- |
| 1, discarded | 12.1; 52; 451 | 5.5; 20; 474 | 34.3; 305; 235 | 13.1; 132; 176 |
| 2 | 6.7; 28; 448 | 7.9; 31; 456 | 13.8; 84; 218 | 18.3; 62; 226 |
| 3 | 7.2; 26; 441 | 6.4; 24; 462 | 13.7; 106; 227 | 12.2; 88; 223 |

In the first round the machine's processors waited 133 s and 89 s for their host, against under 1 s in the others, so it says nothing. No run gave a wrong answer.

The waits differ by no more than they do between rounds. The CPU at 30,000 a second was 2% and 5% higher, which two rounds cannot tell from noise, and at 75,000 it shows no trend. The changes were not timed one by one. The generator has its own client, so this does not include the cost of the libraries' eras.
