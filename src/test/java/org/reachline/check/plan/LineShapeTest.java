package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LineShapeTest {
    private final LineShape line = new LineShape(7, 2_010, 92_733, 40);

    @Test
    void aRevisionWithLongerTimersOrOneMoreInstanceResemblesItsLine() {
        assertThat(line.resembles(new LineShape(7, 2_115, 92_733, 39))).isTrue();
        assertThat(line.resembles(new LineShape(8, 2_010, 94_437, 40))).isTrue();
    }

    @Test
    void aLineAtAnotherPaceOrWithOtherStationsAndClaimsDoesNot() {
        assertThat(line.resembles(new LineShape(7, 20_100, 92_733, 40))).isFalse();
        assertThat(line.resembles(new LineShape(8, 2_010, 92_733, 12))).isFalse();
        assertThat(line.resembles(new LineShape(8, 2_010, 150_000, 40))).isFalse();
    }
}
