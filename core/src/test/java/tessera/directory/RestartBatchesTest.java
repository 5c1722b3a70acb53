package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.base.ServerId;

final class RestartBatchesTest {
  @ParameterizedTest
  @CsvSource({"9, 0, 9", "9, 100, 9", "800, 20000, 30"})
  void eachServerIsInOneBatchAndSharesNoBoardWithinIt(int servers, int boards, int mostBatches) {
    var fleet = new ModelFleet(1);
    fleet.growTo(servers);
    fleet.makeBoards(boards, 0);
    List<List<String>> rosters =
        fleet.directory.boards().stream().map(board -> namesOf(board.involved())).toList();

    List<Set<String>> batches = RestartBatches.of(namesOf(fleet.servers), rosters.stream());

    assertThat(batches).hasSizeBetween(9, mostBatches);
    assertThat(batches.stream().flatMap(Set::stream))
        .containsExactlyInAnyOrderElementsOf(namesOf(fleet.servers));
    for (Set<String> batch : batches) {
      assertThat(rosters).allMatch(roster -> roster.stream().filter(batch::contains).count() <= 1);
    }
  }

  private static List<String> namesOf(List<ServerId> servers) {
    return servers.stream().map(ServerId::toString).toList();
  }
}
