package tessera.sim.scale;

import java.util.List;
import tessera.api.Request;

/**
 * Sends edits, retries each until it is confirmed, and tells the boards' models where it landed.
 */
interface EditSender {
  /** One board's part of an edit. */
  record Share(BoardModel board, Request.Part part) {}

  /** Sends an edit whose shares are in name order, so that the first board decides it. */
  void send(List<Share> shares, Runnable onConfirmed);
}
