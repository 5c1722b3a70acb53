package tessera.group.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.group.api.Roster;
import tessera.group.message.LogTrust;
import tessera.log.Ledger;
import tessera.log.Lineage;
import tessera.runtime.BootMark;

class HardStateTest {
  /** Disk format 6 ends the state before the flag for a replica that was declared lost. */
  @Test
  void theStateOfDiskFormat6IsRead() {
    var roster = new Roster(101, List.of(new ServerId("s1")), false);
    var state = new Encoder();
    roster.write(state);
    state.number(9).flag(true);

    var hardState =
        new HardState(
            ledgerWith(state.toBytes()), new Tombstone(roster, 0, 0), 7, new Lineage(7, 1, false));

    assertThat(hardState.promise()).isEqualTo(9);
    assertThat(hardState.trust()).isEqualTo(LogTrust.INTACT);
    assertThat(hardState.isDeclaredLost()).isFalse();
  }

  @Test
  void aCloneIsToldFromItsOriginal() {
    assertThat(isElsewhereAfterAReboot(100, BootMark.forgetful(100, 5))).isFalse();
    assertThat(isElsewhereAfterAReboot(100, BootMark.forgetful(200, 5))).isTrue();
  }

  @Test
  void aPlaceOfFormat11IsStillKnown() {
    assertThat(isElsewhereAfterAReboot(5, BootMark.forgetful(100, 5))).isFalse();
  }

  private static boolean isElsewhereAfterAReboot(long place, BootMark reader) {
    var written = new ProofCustody(new Lineage(1, BootMark.forgetful(place, 5), false));
    written.take();
    var out = new Encoder();
    written.write(out, true);
    var read = new ProofCustody(new Lineage(2, reader, false));
    read.read(new Decoder(out.toBytes()), written.format());
    return read.isElsewhere();
  }

  private static Ledger ledgerWith(byte[] state) {
    return (Ledger)
        Proxy.newProxyInstance(
            Ledger.class.getClassLoader(),
            new Class<?>[] {Ledger.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "state" -> state;
                  case "wasDamaged" -> false;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
