package tessera.board;

import java.util.List;
import tessera.base.ServerId;

/** Tells those who move a {@link Board} whether servers have the memory for it. */
public final class BoardRoom {
  private final BoardAccount account;
  private final BoardInitializer initializer;
  private final DeliveryMemory deliveryMemory;
  private final BoardMemory memory;
  private List<ServerId> tooSmall = List.of();

  BoardRoom(
      BoardAccount account,
      BoardInitializer initializer,
      DeliveryMemory deliveryMemory,
      BoardMemory memory) {
    this.account = account;
    this.initializer = initializer;
    this.deliveryMemory = deliveryMemory;
    this.memory = memory;
  }

  /**
   * Lets a replica that waits for memory use the server's reserve to reach its {@linkplain
   * BoardClosing#seal seal}.
   */
  public void useMemoryReserve() {
    deliveryMemory.useReserve();
  }

  /**
   * Returns whether these servers, to which the board is to move, have reported the memory for it.
   * Room that was granted stays reserved until a later call leaves its server out.
   */
  public boolean reserveRoomOn(List<ServerId> newcomers, MoveNeed need) {
    return account.reserveOn(newcomers, need);
  }

  /** Returns the running servers whose lack of memory holds up a drain, a repair or a resize. */
  public List<ServerId> tooSmall() {
    return initializer.isBegun() ? tooSmall : initializer.awaitedForMemory();
  }

  public void setTooSmall(List<ServerId> servers) {
    tooSmall = servers;
  }

  /** Whether that other server has reported the memory for this board. */
  public boolean fitsOn(ServerId server, MoveNeed need) {
    return memory.fitsOn(server, initializer.neededBytes(), need);
  }

  public boolean fitsHere(MoveNeed need) {
    return memory.fitsHere(initializer.neededBytes(), need);
  }
}
