# A server behind a narrow link is bypassed

**Decision:** A server whose links jam while both ends are prompt says that it is choked, and each group that can do without it treats it as suspected. **Status:** holds in the simulator and on one machine.

Among nine simulated servers, the longest wait fell from the whole fault to about 1 s.
