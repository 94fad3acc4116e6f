package org.reachline.model.language.iec.run;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.IntMath;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.language.iec.network.ControllerInterface;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.RuntimeFault;

/**
 * The orders of a start's events that can make a difference. They are queued at once, so the queue is worked off in rounds, and in each
 * round their consequences keep their order. Two events <i>race</i> if, in one round, one's consequences write what the other's use.
 * Orders that agree on all races have the same outcome. The races are learned from the runs. Not thread-safe.
 */
final class StartOrders {
    /** Two events by their positions in the file's order, the earlier first. */
    private record Race(int first, int second) {}

    /** The event that a delivery goes back to, and the number of deliveries between them. */
    private record Origin(int event, int round) {}

    private final Cause.Start start;
    private final ControllerInterface boundary;
    private final Set<Race> races = new LinkedHashSet<>();

    /** The events between these positions may change places, but those that are not free keep their order. */
    private final int firstFree;

    private final int lastFree;

    StartOrders(Cause.Start start, ControllerInterface boundary) {
        this.start = start;
        this.boundary = boundary;
        int[] free =
                IntStream.range(0, start.events().size()).filter(this::isFree).toArray();
        firstFree = free.length == 0 ? 0 : free[0];
        lastFree = free.length == 0 ? 0 : free[free.length - 1];
    }

    private boolean isFree(int event) {
        return start.free().containsKey(start.events().get(event));
    }

    int raceCount() {
        return races.size();
    }

    Stream<Event> racing() {
        return races.stream()
                .flatMap(race -> Stream.of(race.first(), race.second()))
                .distinct()
                .map(start.events()::get);
    }

    /** Returns an order. The test tells, by the number of a race that is still open, whether its second event wins. */
    List<Event> choose(IntPredicate secondWins) {
        if (races.isEmpty()) {
            return start.events();
        }
        List<BitSet> before =
                Stream.generate(BitSet::new).limit(start.events().size()).toList();
        int[] fixed = IntStream.rangeClosed(firstFree, lastFree)
                .filter(event -> !isFree(event))
                .toArray();
        for (int index = 1; index < fixed.length; index++) {
            order(fixed[index - 1], fixed[index], before);
        }
        int number = 0;
        for (Race race : races) {
            if (!before.get(race.first()).get(race.second())
                    && !before.get(race.second()).get(race.first())) {
                boolean swapped = secondWins.test(number);
                order(swapped ? race.second() : race.first(), swapped ? race.first() : race.second(), before);
            }
            number++;
        }
        List<Integer> positions =
                new ArrayList<>(IntStream.range(0, before.size()).boxed().toList());
        positions
                .subList(firstFree, lastFree + 1)
                .sort(Comparator.comparingInt(event -> before.get(event).cardinality()));
        return positions.stream().map(start.events()::get).toList();
    }

    /** Keeps the events before each event closed under transitivity. */
    private static void order(int earlier, int later, List<BitSet> before) {
        for (int event = 0; event < before.size(); event++) {
            if (event == later || before.get(event).get(later)) {
                before.get(event).or(before.get(earlier));
                before.get(event).set(earlier);
            }
        }
    }

    /** Runs the start in one order, and adds the races that it shows. */
    void run(List<Event> order, Reaction reaction, CellStore store) {
        if (firstFree == lastFree) {
            order.forEach(reaction::receive);
            reaction.finish();
            return;
        }
        Queue<Origin> origins = new ArrayDeque<>();
        for (Event event : order) {
            reaction.receive(event);
            fill(origins, reaction, new Origin(start.events().indexOf(event), 0));
        }
        Round round = new Round(0);
        while (!origins.isEmpty()) {
            Origin origin = origins.remove();
            if (origin.round() != round.number) {
                round = new Round(origin.round());
            }
            try {
                round.deliver(origin.event(), reaction, store);
            } catch (RuntimeFault fault) {
                Round last = round;
                reaction.afterFault(() -> last.runOut(origin.event(), origins, reaction, store));
                throw fault;
            }
            fill(origins, reaction, new Origin(origin.event(), origin.round() + 1));
        }
    }

    private static void fill(Queue<Origin> origins, Reaction reaction, Origin origin) {
        while (origins.size() < reaction.waiting()) {
            origins.add(origin);
        }
    }

    /** Who has used what in one round. */
    private final class Round {
        final int number;
        private final SetMultimap<Object, Integer> users = HashMultimap.create();
        private final SetMultimap<Object, Integer> writers = HashMultimap.create();

        Round(int number) {
            this.number = number;
        }

        /** Sending to a plant counts as a write to the event's part of the controller, whose outputs leave in order. */
        void deliver(int event, Reaction reaction, CellStore store) {
            int sent = reaction.sent.size();
            store.watch((cell, isWrite) -> {
                if (!cell.isChosen() && cell.kind != Cell.Kind.TEMPORARY) {
                    use(cell, event, isWrite);
                }
            });
            reaction.deliverNext();
            Integer part = start.free().get(start.events().get(event));
            if (start.hasPlant()
                    && part != null
                    && reaction.sent.stream().skip(sent).anyMatch(boundary.eventsOut::containsKey)) {
                use(part, event, true);
            }
        }

        /** In another order the rest of the round comes before a fault, so its races count too. Any two faults race. */
        void runOut(int faulting, Queue<Origin> origins, Reaction reaction, CellStore store) {
            use(RuntimeFault.class, faulting, true);
            for (Origin origin : origins) {
                if (origin.round() == number) {
                    try {
                        deliver(origin.event(), reaction, store);
                    } catch (RuntimeFault _) {
                        use(RuntimeFault.class, origin.event(), true);
                    }
                }
            }
        }

        private void use(Object used, int event, boolean isWrite) {
            if (event >= firstFree && event <= lastFree) {
                for (int other : (isWrite ? users : writers).get(used)) {
                    if (other != event && (isFree(event) || isFree(other))) {
                        races.add(new Race(Math.min(event, other), Math.max(event, other)));
                    }
                }
                users.put(used, event);
                if (isWrite && writers.put(used, event)) {
                    // Each order of the writers is a case.
                    CaseBudget.require(IntMath.factorial((int) writers.get(used).stream()
                            .filter(StartOrders.this::isFree)
                            .count()));
                }
            }
        }
    }
}
