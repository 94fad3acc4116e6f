package org.reachline.walk;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Runs the timers of the {@code leads to} properties that are judged where a walk is, or whose waits it has carried there. */
final class WaitWatch implements WalkListener {
    private final WalkTargets targets;
    private final WalkSignals signals;
    private final WalkFindings findings;

    /** By the number of the question. A timer is made when a walk first comes to where it is judged. */
    private final Int2ObjectMap<WaitTimer> timers = new Int2ObjectLinkedOpenHashMap<>();

    private final List<WaitTimer> running = new ArrayList<>();

    /** Those that have run during the walk in progress. */
    private final Set<WaitTimer> used = new LinkedHashSet<>();

    WaitWatch(WalkTargets targets, WalkSignals signals, WalkFindings findings) {
        this.targets = targets;
        this.signals = signals;
        this.findings = findings;
    }

    Collection<WaitTimer> timers() {
        return timers.values();
    }

    List<WaitTimer> running() {
        return running;
    }

    @Override
    public void began(WalkState initial) {
        running.forEach(WaitTimer::dropWaits);
    }

    @Override
    public void switching(WalkState before, long wait, int switchIndex) {
        for (WaitTimer timer : running) {
            timer.switching(switchIndex);
        }
    }

    @Override
    public void arrived(WalkState state) {
        if (signals.justEntered()) {
            enter(state.configuration());
        }
        for (int index = 0; index < running.size(); index++) {
            running.get(index).arrived(state);
        }
    }

    private void enter(int configuration) {
        running.removeIf(timer -> !timer.isOpen() || timer.isJudgedIn(configuration));
        for (int question : targets.waits.get(configuration)) {
            running.add(timers.computeIfAbsent(question, _ -> new WaitTimer(question, targets, signals, findings)));
        }
        for (WaitTimer timer : running) {
            timer.enter(configuration);
            used.add(timer);
        }
    }

    @Override
    public void ended(WalkState last) {
        for (WaitTimer timer : used) {
            timer.longest.keep(last, findings.habits());
            timer.shortest.keep(last, findings.habits());
        }
        used.clear();
    }
}
