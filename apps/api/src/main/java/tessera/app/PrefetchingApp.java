package tessera.app;

import org.jspecify.annotations.Nullable;

/**
 * An app that can load into the CPU cache what several edits will need. A server's boards are in
 * main memory, and the cache misses of different edits overlap only if one short loop causes them.
 * A server uses this only for its built-in apps.
 */
public interface PrefetchingApp extends App {
  /**
   * Reads what the edits will probably read, and returns a sum of it, so that the compiler keeps
   * the reads. It must change nothing, and must not fail on any input.
   *
   * @param states may include null and other apps' states
   * @param messages for each state, bytes that usually have an edit's operations near their start
   */
  int prefetch(@Nullable State[] states, byte[][] messages);
}
