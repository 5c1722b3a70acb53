package tessera.group.api;

/** Names a group. A number is never used for a second group, nor for a second founding. */
public record GroupId(int number) {}
