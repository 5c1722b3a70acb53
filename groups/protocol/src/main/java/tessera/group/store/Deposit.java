package tessera.group.store;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.ServerId;

/**
 * A log's record that its proven process took no further part, and left it to one peer to say who
 * its heir is.
 *
 * @param depositor the incarnation of the process that stopped
 * @param keeperProcess the incarnation of the keeper that answers claims. A log of format 11 has 0,
 *     which no keeper answers
 * @param reservedFor the only lineage that may use this record, or {@link #ANYONE}
 */
public record Deposit(long depositor, ServerId keeper, long keeperProcess, long reservedFor) {
  public static final long ANYONE = 0;

  static @Nullable Deposit read(Decoder in, int format) {
    long depositor = in.number();
    if (depositor == 0) {
      return null;
    }
    ServerId keeper = ServerId.read(in);
    return format >= Formats.CLAIMED_PROOFS
        ? new Deposit(depositor, keeper, in.fixed64(), in.fixed64())
        : new Deposit(depositor, keeper, 0, ANYONE);
  }

  static void write(@Nullable Deposit deposit, Encoder out) {
    if (deposit == null) {
      out.number(0);
      return;
    }
    deposit.keeper.write(out.number(deposit.depositor));
    if (deposit.needsClaim()) {
      out.fixed64(deposit.keeperProcess).fixed64(deposit.reservedFor);
    }
  }

  /** Whether the heir has to ask for the proof. */
  boolean needsClaim() {
    return keeperProcess != 0;
  }

  boolean isOpenTo(long lineage) {
    return reservedFor == ANYONE || reservedFor == lineage;
  }

  public Deposit released() {
    return new Deposit(depositor, keeper, keeperProcess, ANYONE);
  }
}
