package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Resources;
import org.reachline.platform.concurrent.Interruption;

class PassWorkTest {
    private final AtomicBoolean decided = new AtomicBoolean();

    @Test
    void aSearchThatWouldNotEndIsInterruptedOnceAnotherPieceHasDecidedAll() {
        PassWork work = new PassWork(Resources.of(2, 1 << 20), decided::get);
        CountDownLatch searching = new CountDownLatch(1);
        work.add(() -> {
            searching.countDown();
            while (true) {
                Interruption.poll();
                Thread.onSpinWait();
            }
        });
        work.add(() -> {
            Uninterruptibles.awaitUninterruptibly(searching);
            decided.set(true);
        });

        work.doAll();

        assertThat(decided).isTrue();
    }

    @Test
    void piecesAreDoneOnceEachUntilAllIsDecidedAndNoneAfterwards() {
        PassWork work = new PassWork(Resources.of(1, 1 << 20), decided::get);
        List<String> done = new ArrayList<>();

        work.add(() -> done.add("slice"));
        work.doAll();
        work.add(() -> {
            done.add("line");
            decided.set(true);
        });
        work.doAll();
        work.add(() -> done.add("lemma"));
        work.doAll();

        assertThat(done).containsExactly("slice", "line");
    }

    /** Else the store would keep a part of the ladder's work as all that it can decide. */
    @Test
    void anInterruptionFromOutsideReachesTheCaller() {
        PassWork work = new PassWork(Resources.of(1, 1 << 20), decided::get);
        AtomicBoolean cancelled = new AtomicBoolean();
        work.add(() -> {
            cancelled.set(true);
            Interruption.poll();
        });

        assertThatThrownBy(() -> Interruption.run(cancelled::get, work::doAll))
                .isInstanceOf(CancellationException.class);
    }
}
