package org.reachline.explore.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.SearchMessage;

class ActorTest {
    @Test
    void aDefectInHandlingAFailureEndsTheActorAndSparesItsThread() {
        List<SearchMessage.Failure> failures = new ArrayList<>();
        Actor actor = new Actor() {
            @Override
            protected void receive(SearchMessage message) {}

            @Override
            protected long advance() {
                throw new OutOfMemoryError("tables");
            }

            @Override
            protected void fail(SearchMessage.Failure failure) {
                failures.add(failure);
                if (failures.size() == 1) {
                    throw new IllegalStateException("while explaining it");
                }
                end();
            }
        };

        assertThat(actor.doWork()).isEqualTo(Actor.ENDED);
        assertThat(failures).extracting(SearchMessage.Failure::defect).containsExactly(false, true);
    }
}
