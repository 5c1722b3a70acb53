package tessera.api;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Where one request of a consumer stands among a keeper's surveys, which are numbered from 1.
 *
 * @param keeper its incarnation, without which the numbers mean nothing
 * @param since the last survey that had begun when the request first reached the keeper
 * @param seen the last survey whose heads the request was given
 */
public record SurveyMark(long keeper, long since, long seen) {
  public static final SurveyMark NONE = new SurveyMark(0, 0, 0);

  static SurveyMark read(Decoder in) {
    return new SurveyMark(in.fixed64(), in.number(), in.number());
  }

  void write(Encoder out) {
    out.fixed64(keeper).number(since).number(seen);
  }
}
