package tessera.control.survey;

/** What the all-clears must know of the audit log, whose copies are kept apart from the boards. */
public interface AuditCopies {
  /** For a lane that keeps no audit log. */
  AuditCopies NONE =
      new AuditCopies() {
        @Override
        public boolean areRefilled(Runnable onRefilled) {
          return true;
        }

        @Override
        public boolean arePassedOn() {
          return true;
        }
      };

  /**
   * Returns whether the copies that this server's former disk may have held have been made again.
   * If not, it runs the latest callback when they have.
   */
  boolean areRefilled(Runnable onRefilled);

  /** Returns whether other servers have every record that this one has. */
  boolean arePassedOn();
}
