package org.reachline.check.deciding;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.testing.Models;

class QuickCountsTest {
    @Test
    void aFactoryInMillisecondsIsUnlikelyToBeCounted() {
        Model factory = ModelReader.parse(Sources.collect(Path.of("examples/factory/main.tnces")))
                .model();

        assertThat(QuickCounts.areUnlikely(factory)).isTrue();
    }

    @Test
    void oneLongWaitDoesNotPutTheCountOfALineOfShortTimersOutOfReach() {
        Model line = Models.parse("""
                module Move(lo, hi) { place moving = 1, out  transition arrive : moving[lo, hi] -> out }
                configuration Line {
                  for k in 1..120 { instance stroke[k] : Move(8, 9) }
                  instance changeover : Move(15000, 15000)
                }""");

        assertThat(QuickCounts.isSmall(line)).isFalse();
        assertThat(QuickCounts.areUnlikely(line)).isFalse();
    }
}
