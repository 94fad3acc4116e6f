package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.network.Timer;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/** The timers during one reaction. At its next tick, FORTE first removes what was cancelled, and then adds what was started. Use once. */
final class TimerService {
    /** The timers of which it has cancelled an earlier reaction's start. FORTE misses that if no tick came between the two. */
    final Set<Block> cancelled = new LinkedHashSet<>();

    private final CellStore store;
    private final Story story;
    private final Set<Cell> started = new HashSet<>();
    private final Set<Cell> expired = new HashSet<>();

    TimerService(CellStore store, Story story) {
        this.store = store;
        this.story = story;
    }

    void expire(Block block, Cell clock) {
        expired.add(clock);
        if (block.type.equals("E_CYCLE")) {
            store.set(clock, store.look(store.get(clock)));
        } else {
            store.set(clock, StValue.ZERO);
            deactivate(requireNonNull(block.timer));
        }
    }

    /** Only E_RDELAY heeds START while it is active. */
    void control(Block block, Event event) {
        Timer timer = requireNonNull(block.timer);
        boolean isActive = !running(timer).isEmpty() && !isSet(timer.inactive());
        Variable duration = block.inputs.get("DT");
        if (event.key().equals("STOP") && isActive) {
            cancel(block, timer);
            deactivate(timer);
            boolean missed = isSet(timer.inactive());
            story.add(() -> (block.path + (missed ? " misses the stop" : " stops")).strip());
        } else if (event.key().equals("START")
                && duration != null
                && !duration.cells().isEmpty()
                && (!isActive || block.type.equals("E_RDELAY"))) {
            if (isActive) {
                cancel(block, timer);
            }
            start(block, timer, duration.cells().getFirst());
        }
    }

    private void cancel(Block block, Timer timer) {
        for (Cell clock : running(timer)) {
            if (!started.contains(clock)) {
                store.set(clock, StValue.ZERO);
                if (!expired.contains(clock)) {
                    cancelled.add(block);
                }
            }
        }
    }

    /** A timer runs for at least 1 ms. */
    private void start(Block block, Timer timer, Cell duration) {
        Cell clock = timer.clocks().stream()
                .filter(free -> !isSet(free))
                .findFirst()
                .orElseThrow(() -> new RuntimeFault(
                        RuntimeFault.Kind.QUEUE_OVERFLOW,
                        "the starts of %s pile up, since FORTE misses a STOP or restart in the reaction of a START"
                                .formatted(block.path.isEmpty() ? block.type : block.path),
                        block.instance.location()));
        long millis = Math.max(1, store.number(store.get(duration), "a timer", clock.location));
        store.set(clock, new StValue.Known(millis));
        started.add(clock);
        setInactive(timer, false);
        String beside = running(timer).size() > 1 ? " beside its earlier start" : "";
        story.add(() -> (block.path + " starts for " + millis + "ms" + beside).strip());
    }

    private void deactivate(Timer timer) {
        setInactive(timer, !running(timer).isEmpty());
    }

    /** The cell stays dormant unless it changes. */
    private void setInactive(Timer timer, boolean inactive) {
        if (isSet(timer.inactive()) != inactive) {
            store.set(timer.inactive(), StValue.of(inactive));
        }
    }

    private List<Cell> running(Timer timer) {
        return timer.clocks().stream().filter(this::isSet).toList();
    }

    private boolean isSet(Cell cell) {
        return !store.look(store.get(cell)).equals(StValue.ZERO);
    }
}
