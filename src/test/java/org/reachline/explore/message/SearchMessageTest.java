package org.reachline.explore.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.platform.failure.Defects;

class SearchMessageTest {
    @Test
    void anOverflowOfTheStackIsADefectAndBlamesNoModel() {
        assertThat(SearchMessage.Failure.of(new StackOverflowError()).toException())
                .hasMessageContaining("internal error");
        assertThat(Defects.drain()).hasSize(1);
    }
}
