package org.reachline.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.OptionalWork;

class DefectWatchTest {
    @Test
    void aDefectBehindAFallbackFailsTheTest() {
        assertThat(OptionalWork.run("some work", null)).isFalse();

        assertThatThrownBy(DefectWatch::assertNone).hasCauseInstanceOf(NullPointerException.class);
    }

    @Test
    void aLackOfRoomIsNoDefect() {
        OptionalWork.giveUp("some work", new OutOfMemoryError());
        OptionalWork.giveUp("some work", new UncheckedIOException(new IOException("No space left on device")));

        assertThat(Defects.drain()).isEmpty();
    }
}
