package tessera.group.api;

/**
 * Identifies a group. A number is never reused for another group, or to found the same group a
 * second time.
 */
public record GroupId(int number) {}
