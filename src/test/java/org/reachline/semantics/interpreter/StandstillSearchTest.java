package org.reachline.semantics.interpreter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.State;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.testing.Models;

final class StandstillSearchTest {
    private static final String WASHER = """
            module Washer { place parts, washing, recipe
              anytime transition arrive : -> parts when parts < %1$d and not washing
              transition start : %1$d * parts -> washing  transition finish : washing[3, 5] -> }
            configuration Line { instance w : Washer }""";

    @ParameterizedTest
    @CsvSource({"100000, 1", "20000, 10"})
    void longPathsToMovementAreNotWalkedAgainForEachOfTheirStates(int batch, int paths) {
        StandstillSearch search = new StandstillSearch(Models.parse(WASHER.formatted(batch))).rationed();

        assertThatCode(() -> askInTurns(search, batch, paths, 30L * batch * paths))
                .doesNotThrowAnyException();
    }

    @Test
    void aRationedSearchGivesUpOnMorePathsThanItCanRemember() {
        StandstillSearch search = new StandstillSearch(Models.parse(WASHER.formatted(5_000))).rationed();

        assertThatThrownBy(() -> askInTurns(search, 5_000, 5_000, 5_000_000))
                .hasMessage(StandstillSearch.undecided().getMessage());
    }

    private static void askInTurns(StandstillSearch search, int batch, int paths, long mostPolls) {
        AtomicLong polls = new AtomicLong();
        Interruption.run(() -> polls.incrementAndGet() > mostPolls, () -> {
            for (int parts = 0; parts < batch; parts++) {
                for (int recipe = 0; recipe < paths; recipe++) {
                    assertThat(search.canMove(new State(0, new int[] {parts, 0, recipe}, new long[3])))
                            .isTrue();
                }
            }
        });
    }
}
