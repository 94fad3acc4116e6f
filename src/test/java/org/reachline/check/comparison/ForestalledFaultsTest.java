package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.check.RevisionComparison.Verdict;

/**
 * A shorter shift ends the mode before a fault can come. That is also how such a fault is mended, so the revision passes, unless the
 * old model requires the shift to get its work done.
 */
final class ForestalledFaultsTest {
    /** The press makes at least five strokes by day, and one or two if the shift is short. */
    private static final String PLANT = """
            module Press { input condition dark  output condition overfull = chips >= 3  output event spilt = spill
              place idle = 1, busy, stuck, room = 2, chips, fresh = 1, heap
              transition start : idle[1, 1] -> busy  transition finish : busy[STROKE, STROKE] -> idle
              transition shed : room -> chips on finish  transition spill : fresh -> heap when chips >= 3  #press
            }
            module Shift { place early = 1, over  transition end : early[30, 30] -> over }
            module Eye { input condition full  input required event spilt  place blind = 1, seen, never
              transition see : blind -> seen when full  transition catch : never -> seen on spilt }
            module Lamp { place lit = 1  output condition shines = lit  transition blink : lit[2, 2] -> lit }
            configuration Day { instance press : Press  instance shift : Shift  instance lamp : Lamp  #day
            }
            configuration Night { instance press : Press  instance lamp : Lamp  connect lamp.shines -> press.dark }
            configuration Off { instance lamp : Lamp }
            urgent switch dusk : Day -> Night when shift.over and press.idle keep press
            switch stop : Night -> Off when press.idle
            initial Day  #top
            """;

    private static final String EYE = "instance eye : Eye  connect press.overfull -> eye.full  ";
    private static final String JAM = "transition jam : busy[1, 9] -> stuck when ";

    /** @param press what the old press has besides. More room for chips is the fault. */
    record Trap(String marker, String claim, String press) {}

    private static final List<Trap> TRAPS = List.of(
            new Trap("#day", "invariant rule : press.chips <= 2", ""),
            new Trap("#day", "property rule : AG press.chips <= 2", ""),
            new Trap("#top", "property rule : AG (in Day implies press.chips <= 2)", ""),
            new Trap("#day", "invariant rule : press.chips <= 2 and not press.stuck", JAM + "dark"),
            new Trap("#day", EYE + "invariant rule : not eye.seen", ""),
            new Trap("#day", EYE + "connect press.spilt -> eye.spilt", ""),
            new Trap("#day", "property rule : live press.finish", JAM + "chips >= 3"),
            new Trap("#day", "property rule : AG EF press.idle", JAM + "chips >= 3"),
            new Trap("#day", "property rule : press.busy leads to press.idle", JAM + "chips >= 3"),
            new Trap("#top", "property rule : in Day and press.busy leads to press.idle", JAM + "chips >= 3"));

    private static final String WORK_IS_DONE = "property works : AG (in Night implies press.chips >= 2)";

    static Stream<Trap> traps() {
        return TRAPS.stream();
    }

    @ParameterizedTest
    @MethodSource("traps")
    void aFaultThatIsNoLongerReachedPassesUnlessTheWorkIsRequired(Trap trap, @TempDir Path folder) {
        String old = plant(trap, 3);
        String broken = old.replace("room = 2", "room = 4");
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(old, broken)).isEqualTo(Verdict.NEW);

            gate.assertForestalls(old, withShift(old, 5), withShift(broken, 5));
            assertThat(gate.verdict(old + "\n" + WORK_IS_DONE, withShift(broken, 3) + "\n" + WORK_IS_DONE))
                    .isEqualTo(Verdict.NEW);
        }
    }

    /** The press spills only if that is asked about, so that too many chips show in no new step. */
    private static String plant(Trap trap, int stroke) {
        return PLANT.replace("STROKE", Integer.toString(stroke))
                .replace("fresh = 1", trap.claim().contains("spilt") ? "fresh = 1" : "fresh")
                .replace("#press", trap.press())
                .replace(trap.marker(), trap.claim());
    }

    private static String withShift(String plant, int time) {
        return plant.replace("30, 30", time + ", " + time);
    }
}
