package tessera.api;

/**
 * Limits for all the boards whose names match a glob, together. Deleted boards count until they are
 * purged.
 */
public record Quota(String boards, long maxBoards, long maxBytes, long maxRetainDays) {
  public static final long UNLIMITED = Long.MAX_VALUE;
}
