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
  /** Stands for {@code since} until the request has reached the keeper. */
  private static final long NOT_YET = Long.MAX_VALUE;

  public static final SurveyMark NONE = new SurveyMark(0, NOT_YET, 0);

  /** No survey so far is fresh for the consumer's next request. */
  public SurveyMark forNextRequest() {
    return new SurveyMark(keeper, NOT_YET, seen);
  }

  /** Returns the mark with which the request stands at this keeper, once it has arrived. */
  public SurveyMark at(long incarnation, long surveysBegun) {
    return incarnation == keeper
        ? new SurveyMark(keeper, Math.min(since, surveysBegun), seen)
        : new SurveyMark(incarnation, surveysBegun, 0);
  }

  static SurveyMark read(Decoder in) {
    return new SurveyMark(in.fixed64(), in.number(), in.number());
  }

  void write(Encoder out) {
    out.fixed64(keeper).number(since).number(seen);
  }
}
