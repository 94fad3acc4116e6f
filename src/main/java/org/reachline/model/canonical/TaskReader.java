package org.reachline.model.canonical;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Rules;
import org.reachline.model.Switch;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.store.NumberReader;

/** Reads what {@link TaskWriter} wrote, and gives everything a {@link Placeholder} as its name. */
final class TaskReader {
    private final NumberReader in;
    private final Map<Switch.KeptPlace, Switch.KeptPlace> keptPlaces = new HashMap<>();
    private final Map<List<Switch.KeptPlace>, List<Switch.KeptPlace>> keptLists = new HashMap<>();

    private int configuration = -1;
    private int switches;

    // How many of each have been read in the current configuration.
    private int places;
    private int transitions;
    private int invariants;
    private int instances;
    private int ownedPlaces;
    private int ownedTransitions;

    private TaskReader(byte[] bytes) {
        in = new NumberReader(bytes);
    }

    static Task read(byte[] bytes) {
        TaskReader reader = new TaskReader(bytes);
        return reader.readPlainTask().withClaims(new ClaimReader(bytes, reader.in.position()).claims());
    }

    static TaskBytes split(byte[] bytes) {
        TaskReader reader = new TaskReader(bytes);
        var _ = reader.readPlainTask();
        int end = reader.in.position();
        return new TaskBytes(Arrays.copyOf(bytes, end), new ClaimReader(bytes, end).pieces());
    }

    private Task readPlainTask() {
        int version = in.readInt();
        checkArgument(version == TaskWriter.FORMAT_VERSION, "a task of the unknown format %s", version);
        Rules rules = new Rules(TaskWriter.FIRINGS.get(in.readInt()), TaskWriter.TIMINGS.get(in.readInt()));
        boolean seeksStandstill = in.readFlag();
        boolean seeksTimeLock = in.readFlag();
        List<Integer> entries = readIndexes();
        Model model = new Model(
                in.readList(this::readConfiguration), in.readList(this::readSwitch), rules, entries.getFirst());
        return new Task(model, entries, seeksStandstill, seeksTimeLock, List.of());
    }

    private Configuration readConfiguration() {
        configuration++;
        places = transitions = invariants = instances = ownedPlaces = ownedTransitions = 0;
        return new Configuration(
                Placeholder.CONFIGURATION.of(configuration, 0),
                in.readList(() -> new Place(Placeholder.PLACE.of(configuration, places++), in.readInt())),
                in.readList(this::readTransition),
                in.readList(() -> new Invariant(
                        Placeholder.INVARIANT.of(configuration, invariants++), readFormula(in), Location.NONE)),
                in.readList(this::readInstance),
                Location.NONE);
    }

    private Transition readTransition() {
        JobBudget.spend(1);
        return new Transition(
                Placeholder.TRANSITION.of(configuration, transitions++),
                in.readList(() -> new Transition.Take(in.readInt(), in.readInt(), in.readLong(), readLatest())),
                in.readList(() -> new Transition.Put(in.readInt(), in.readInt())),
                in.readList(this::readCondition),
                in.readList(this::readIndexes),
                in.readFlag(),
                in.readFlag(),
                Location.NONE);
    }

    private TokenCondition readCondition() {
        int start = in.readInt();
        return start == 0
                ? new TokenCondition.Junction(in.readFlag(), in.readList(this::readCondition))
                : new Transition.Test(start == 1 ? Transition.Test.NO_PLACE : start - 2, in.readInt(), in.readFlag());
    }

    private Instance readInstance() {
        JobBudget.spend(1);
        String name = Placeholder.INSTANCE.of(configuration, instances++);
        List<Integer> ownPlaces = range(ownedPlaces, in.readInt());
        List<Integer> ownTransitions = range(ownedTransitions, in.readInt());
        ownedPlaces += ownPlaces.size();
        ownedTransitions += ownTransitions.size();
        return new Instance(name, name, ownPlaces, ownTransitions, in.readList(this::readInstance), Location.NONE);
    }

    private Switch readSwitch() {
        JobBudget.spend(1);
        return new Switch(
                Placeholder.SWITCH.of(0, switches++),
                in.readInt(),
                readIndexOr(Switch.OUTSIDE),
                readFormula(in),
                keptLists.computeIfAbsent(in.readList(this::readKeptPlace), first -> first),
                false,
                in.readFlag(),
                in.readFlag(),
                Location.NONE);
    }

    /** Modes that all switch to each other keep the same few places very many times, and a task is decoded often. */
    private Switch.KeptPlace readKeptPlace() {
        return keptPlaces.computeIfAbsent(
                new Switch.KeptPlace(in.readInt(), in.readInt(), in.readFlag()), first -> first);
    }

    static Formula readFormula(NumberReader in) {
        JobBudget.spend(1);
        int kind = in.readInt();
        return switch (kind) {
            case TaskWriter.NOT -> new Formula.Not(readFormula(in));
            case TaskWriter.AND -> new Formula.And(in.readList(() -> readFormula(in)));
            case TaskWriter.OR -> new Formula.Or(in.readList(() -> readFormula(in)));
            case TaskWriter.COMPARISON -> {
                Formula.Relation relation = TaskWriter.RELATIONS.get(in.readInt());
                List<Formula.Sum> sides = in.readList(() -> readSum(in));
                yield new Formula.Comparison(sides.getFirst(), relation, sides.getLast()).shared();
            }
            default -> throw new IllegalArgumentException("a formula of the unknown kind " + kind);
        };
    }

    static Formula.Sum readSum(NumberReader in) {
        long constant = in.readLong();
        return new Formula.Sum(in.readList(in::readInt), constant);
    }

    private long readLatest() {
        long written = in.readLong();
        return written == 0 ? Transition.Take.INFINITY : written - 1;
    }

    private int readIndexOr(int none) {
        int written = in.readInt();
        return written == 0 ? none : written - 1;
    }

    private List<Integer> readIndexes() {
        return in.readList(in::readInt);
    }

    private static List<Integer> range(int first, int count) {
        return IntStream.range(first, first + count).boxed().toList();
    }
}
