# Pipelined edits

**Decision:** An attempt at an edit may name its predecessor, and the state machine refuses it unless the table of outcomes has that one. The clients retry only the oldest edit of a board, and resend the others behind it.
