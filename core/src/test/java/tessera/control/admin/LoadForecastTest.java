package tessera.control.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Report.Outlook;
import tessera.api.Report.Reserve;
import tessera.base.ServerId;
import tessera.control.admin.LoadForecast.Host;

final class LoadForecastTest {
  @Test
  void aFleetMayHaveRoomForTheLossOfAServerAndNotOfAZone() {
    var forecast =
        new LoadForecast(
            List.of(
                host("s1", "a", 0, 65),
                host("s2", "b", 0, 65),
                host("s3", "c", 0, 65),
                host("s4", "a", 0, 65),
                host("s5", "b", 0, 65),
                host("s6", "c", 0, 65)));

    assertThat(forecast.reserve())
        .isEqualTo(new Reserve(65, new Outlook(73, true), new Outlook(85, false)));
  }

  @Test
  void anotherCellTakesNoneOfTheWork() {
    var forecast =
        new LoadForecast(
            List.of(
                host("s1", "", 0, 70),
                host("s2", "", 0, 70),
                host("s3", "", 0, 70),
                host("s4", "", 1, 0)));

    assertThat(forecast.without(List.of(new ServerId("s1")))).isEqualTo(new Outlook(91, false));
    assertThat(forecast.reserve()).isEqualTo(new Reserve(70, new Outlook(91, false), null));
  }

  @Test
  void nothingIsForecastWithoutSurvivors() {
    var forecast = new LoadForecast(List.of(host("s1", "a", 0, 10)));

    assertThat(forecast.reserve()).isNull();
    assertThat(forecast.without(List.of(new ServerId("s1")))).isNull();
  }

  private static Host host(String name, String zone, int cell, int busyPercent) {
    return new Host(new ServerId(name), zone, cell, 2, busyPercent);
  }
}
