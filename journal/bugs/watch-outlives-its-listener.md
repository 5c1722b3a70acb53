# A Java watch went on past an event that its listener had failed on

A listener that threw at `seq` 2 was then told of 3 and 4, so a consumer stored a history with a gap that it could not see. The failure was only logged, and a program without a logging provider printed nothing.

Retrying the event would need a policy of delays and limits, and the listener may have done half of its work. So the watch now ends, with the reason `listener_failed`, and the program resumes from the last `seq` that it has handled.
Errors count as well as exceptions, and the failure goes to the standard error if nothing logs it.

`WatchesTest.aListenerThatThrowsIsToldOfNoLaterEditAndCanResume` shows it. A program that relied on skipping such events must now catch them itself.
