package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Legacy;
import tessera.directory.Graveyard.Grave;
import tessera.group.GroupId;

class GraveyardTest {
  private final Graveyard graves = new Graveyard();

  @Test
  void theOldestBoardIsRememberedIfItWasDeletedLast() {
    for (int i = 0; i < Graveyard.MAX_GRAVES; i++) {
      graves.add(new Grave("b" + i, new GroupId(2 + i), Legacy.NONE));
    }

    graves.add(new Grave("first", new GroupId(1), Legacy.NONE));

    assertThat(graves.contains(new GroupId(1))).isTrue();
    assertThat(graves.contains(new GroupId(2))).isFalse();
  }

  @Test
  void oldMarksGiveWayToAFloorAlikeInACopy() {
    var legacy = new Legacy(1, 0, 99, List.of(new Legacy.Mark("c".repeat(40_000), 7)), false);
    for (int i = 0; i < 40; i++) {
      graves.add(new Grave("b" + i, new GroupId(i), legacy));
    }
    var copy = new Graveyard();
    graves.all().forEach(grave -> copy.add(Json.read(Json.write(grave), Grave.class)));

    assertThat(graves.legacyOf("b0")).isEqualTo(new Legacy(1, 100, 99, List.of(), true));
    assertThat(copy.legacyOf("b39")).isEqualTo(legacy);
    assertThat(copy.hash()).isEqualTo(graves.hash());
  }
}
