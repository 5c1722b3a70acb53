package tessera.app;

/**
 * A built-in state that judges some edits differently from disk format 14 on. Its board tells it
 * which rules hold. One that is not told takes every edit that has been applied under either, so
 * that a history can be replayed without knowing its formats.
 */
public interface Format14Rules {
  void followFormat14(boolean isActive);
}
