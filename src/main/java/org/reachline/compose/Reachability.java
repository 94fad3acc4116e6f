package org.reachline.compose;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.TimeSaturation;

/**
 * Finds all moments of a task, and the states by which each configuration is entered. It closes one of the {@link ModeClusters} at a
 * time. It takes a stored lemma only once it has itself reached all the lemma's entries, so it never holds an unreachable moment.
 */
final class Reachability {
    final RetracedPaths paths;

    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet entered;

    /** Those of {@link #entered} that are the task's start, or come from another cluster. */
    private final TaskSet entries;

    private final TaskSet moments;
    private final TaskSet states;
    private final List<TimeSaturation> closures;
    private final CountHistory history;
    private final CountSaver saver;

    /** In the order of their first turns. */
    final List<ClusterCount> clusters;

    /** For each configuration, the position of its cluster. */
    private final int[] clusterPositions;

    /** The positions of the clusters that may have entries beyond their moments. */
    private final BitSet due = new BitSet();

    /** Whether each cluster's moments are just what its entries lead to, and those make a lemma. Saved moments may be more. */
    private boolean notesLemmas;

    /** Whether some moments are known without the turns that found them. The {@link #history} is then not worth saving. */
    private boolean historyHasGaps;

    /** Moments that an earlier count has found, until their configuration's first turn takes them in. */
    private final TaskSet saved;

    /** For each configuration, how far the earlier count had closed its {@link #saved} moments: see {@link TimeSaturation#resume}. */
    private final ListMultimap<Integer, Forest.Root> doneParts = ArrayListMultimap.create();

    Reachability(SymbolicTask task) {
        this(task, CountSaver.none());
    }

    Reachability(SymbolicTask task, CountSaver saver) {
        this(task, new CountHistory(task.forest, false), saver);
        notesLemmas = true;
    }

    private Reachability(SymbolicTask task, CountHistory history, CountSaver saver) {
        this.saver = saver;
        this.task = task;
        forest = task.forest;
        this.history = history;
        paths = new RetracedPaths(task, history, this::work);
        entered = new TaskSet(task, task::start);
        entries = new TaskSet(task, task::start);
        clusters = ModeClusters.of(task.model).stream()
                .sorted(Comparator.comparingInt(cluster -> Collections.min(Lists.transform(cluster, task.turns::rank))))
                .map(cluster ->
                        new ClusterCount(cluster.stream().map(task.modes::get).toList()))
                .toList();
        clusterPositions = new int[task.modes.size()];
        for (int position = 0; position < clusters.size(); position++) {
            for (SymbolicConfiguration mode : clusters.get(position).modes) {
                clusterPositions[mode.index()] = position;
            }
        }
        moments = new TaskSet(task, _ -> Forest.EMPTY);
        states = new TaskSet(task, _ -> Forest.EMPTY);
        saved = new TaskSet(task, _ -> Forest.EMPTY);
        closures = task.modes.stream()
                .map(mode -> new TimeSaturation(forest, mode.saturation(), milestonesOf(mode)))
                .toList();
    }

    ClusterCount clusterOf(int configuration) {
        return clusters.get(clusterPositions[configuration]);
    }

    /** Returns about how much more work the count would have taken without lemmas. */
    long sparedWork() {
        return clusters.stream().mapToLong(ClusterCount::sparedWork).sum();
    }

    private long work() {
        return clusters.stream().mapToLong(ClusterCount::work).sum();
    }

    int entries(SymbolicConfiguration mode) {
        return entries.in(mode);
    }

    int entered(SymbolicConfiguration mode) {
        return entered.in(mode);
    }

    int moments(SymbolicConfiguration mode) {
        return moments.in(mode);
    }

    /** Returns the moments that are states of the graph, and not only passed while waiting. Call it after {@link #run}. */
    int states(SymbolicConfiguration mode) {
        if (!mode.dynamics().timed()) {
            return moments(mode);
        }
        Forest.Root known = states.root(mode);
        if (known.get() == Forest.EMPTY) {
            known.set(forest.union(
                    entered(mode),
                    task.images.image(moments(mode), mode.dynamics().step())));
        }
        return known.get();
    }

    /**
     * Returns moments with just the markings of the states that come to rest with no step on the way. If the configuration {@link
     * SymbolicConfiguration#canMissSteps}, they are those very states. Call it after {@link #run}. It does not tidy the forest.
     */
    int stuck(SymbolicConfiguration mode) {
        int stuck = task.stuck(mode, moments(mode));
        if (!mode.canMissSteps()) {
            return stuck;
        }
        for (int latest = stuck; latest != Forest.EMPTY; ) {
            int earlier = task.images.sources(moments(mode), mode.dynamics().tick(), latest);
            latest = mode.saturation().blocked(forest.difference(earlier, stuck));
            stuck = forest.union(stuck, latest);
        }
        return forest.intersection(stuck, states(mode));
    }

    /** Returns a number of moments that the task has at least. It may be called from within {@link #run}. */
    BigInteger known() {
        return task.modes.stream()
                .map(mode -> task.counter.size(soFar(mode).moments()))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .max(task.counter.largestUnfinished());
    }

    /** Takes the turns of an earlier count, before its moments. */
    void recall(List<CountHistory.Known> turns) {
        turns.forEach(turn -> history.add(task.modes.get(turn.configuration()), turn.moments()));
    }

    /** Hears that some moments come from the store without the turns that found them. */
    void noteGap() {
        historyHasGaps = true;
        paths.noteGap();
    }

    /** Takes all that a configuration has, before {@link #run}. */
    void restore(SymbolicConfiguration mode, int allMoments) {
        notesLemmas = false;
        adopt(mode, allMoments);
        passOn(mode, _ -> true);
    }

    /** Takes some reachable moments of a configuration, before {@link #run}. */
    void beginWith(SymbolicConfiguration mode, CountSaver.Progress earlier) {
        notesLemmas = false;
        saved.root(mode).set(earlier.moments());
        earlier.doneParts().forEach(part -> doneParts.put(mode.index(), forest.hold(part)));
    }

    /** Saves all moments if that is due. It has run. */
    void saveIfDue() {
        if (saver.isDue(task)) {
            save(this::soFar, true);
        }
    }

    private void save(Function<SymbolicConfiguration, CountSaver.Progress> progress, boolean complete) {
        boolean whole = !historyHasGaps && !history.isForgotten();
        saver.save(task, progress, whole ? Optional.of(history.inOrder()) : Optional.empty(), complete);
    }

    private TimeSaturation.Milestones milestonesOf(SymbolicConfiguration mode) {
        TimeSaturation.Milestones ofHistory = history.milestonesOf(mode);
        return new TimeSaturation.Milestones() {
            @Override
            public boolean isDue() {
                return saver.isDue(task) || ofHistory.isDue();
            }

            @Override
            public void add(int set, Supplier<List<Integer>> done) {
                if (saver.isDue(task)) {
                    CountSaver.Progress own = new CountSaver.Progress(set, done.get());
                    save(any -> any.index() == mode.index() ? own : soFar(any), false);
                }
                if (ofHistory.isDue()) {
                    ofHistory.add(set);
                }
            }
        };
    }

    private CountSaver.Progress soFar(SymbolicConfiguration mode) {
        return moments(mode) == Forest.EMPTY ? savedProgress(mode) : CountSaver.Progress.closed(moments(mode));
    }

    private CountSaver.Progress savedProgress(SymbolicConfiguration mode) {
        return new CountSaver.Progress(
                saved.in(mode),
                doneParts.get(mode.index()).stream().map(Forest.Root::get).toList());
    }

    void run() {
        due.set(0, clusters.size());
        due.stream().boxed().toList().forEach(this::reviewDue);
        while (!due.isEmpty()) {
            int position = nextDue();
            ClusterCount cluster = clusters.get(position);
            cluster.takeLemma(this::hasReached).ifPresentOrElse(lemma -> adopt(cluster, lemma), () -> close(cluster));
            cluster.modes.forEach(mode -> passOn(mode, this::leavesCluster));
            reviewDue(position);
        }
        task.modes.forEach(mode -> passOn(mode, passage -> !leavesCluster(passage)));
    }

    private int nextDue() {
        return Collections.min(
                due.stream().boxed().toList(),
                Comparator.comparing(position -> clusters.get(position).precedence(this::hasReached)));
    }

    private void reviewDue(int position) {
        due.set(
                position,
                clusters.get(position).modes.stream()
                        .anyMatch(mode -> forest.difference(seeds(mode), moments(mode)) != Forest.EMPTY));
    }

    private boolean hasReached(SymbolicConfiguration mode, int some) {
        return forest.difference(forest.difference(some, entered(mode)), moments(mode)) == Forest.EMPTY;
    }

    /** The union of two closed sets is closed, so the moments of a closed lemma need no step. */
    private void adopt(ClusterCount cluster, StoredCluster.Lemma lemma) {
        noteGap();
        if (lemma.closed()) {
            cluster.noteLemma(forest, lemma.entries(), lemma.moments());
            cluster.modes.forEach(mode -> adopt(mode, lemma.moments().applyAsInt(mode)));
        } else {
            cluster.modes.forEach(mode -> saved.root(mode).add(lemma.moments().applyAsInt(mode)));
            close(cluster);
        }
    }

    private void adopt(SymbolicConfiguration mode, int closed) {
        moments.root(mode).add(closed);
        history.add(mode, moments(mode));
    }

    private void close(ClusterCount cluster) {
        long begun = forest.meter.work();
        task.turns.runWithin(Lists.transform(cluster.modes, SymbolicConfiguration::index), this::extend);
        if (notesLemmas) {
            cluster.noteLemma(forest, this::entries, this::moments);
        }
        cluster.charge(forest.meter.work() - begun);
    }

    private boolean leavesCluster(SymbolicSwitch passage) {
        return clusterPositions[passage.source()] != clusterPositions[passage.target()];
    }

    private int seeds(SymbolicConfiguration mode) {
        return forest.union(entered(mode), saved.in(mode));
    }

    /** Searches from the start for the sake of a history, and stops after about this much work. */
    static void recount(SymbolicTask task, CountHistory history, long work) {
        recount(task, history, again -> task.forest.tryWithin(work, again::run));
    }

    /** Does the same, but makes for the configurations of some moments, and stops after the turn that finds one. */
    static void recountTowards(SymbolicTask task, CountHistory history, ToIntFunction<SymbolicConfiguration> goal) {
        recount(task, history, again -> again.runTowards(goal));
    }

    private void runTowards(ToIntFunction<SymbolicConfiguration> goal) {
        AtomicBoolean met = new AtomicBoolean();
        task.turns.runTowards(index -> goal.applyAsInt(task.modes.get(index)) != Forest.EMPTY, (mode, news) -> {
            if (met.get() || !extend(mode, news)) {
                return false;
            }
            met.set(forest.intersection(goal.applyAsInt(mode), moments(mode)) != Forest.EMPTY);
            return true;
        });
    }

    private static void recount(SymbolicTask task, CountHistory history, Consumer<Reachability> search) {
        // A result that is remembered would skip the milestones on the way to it.
        task.forest.forgetResults();
        Reachability again = new Reachability(task, history, CountSaver.none());
        search.accept(again);
        Stream.of(again.entered, again.entries, again.moments, again.states, again.saved)
                .forEach(TaskSet::close);
    }

    private void passOn(SymbolicConfiguration mode, Predicate<SymbolicSwitch> taken) {
        for (SymbolicSwitch passage : task.leaving(mode)) {
            if (passage.carry().isPresent() && taken.test(passage)) {
                int arriving = task.cross(passage, moments(mode));
                entered.add(task.modes.get(passage.target()), arriving);
                if (leavesCluster(passage)) {
                    entries.add(task.modes.get(passage.target()), arriving);
                    reviewDue(clusterPositions[passage.target()]);
                }
            }
        }
    }

    /** Ends the closure that an earlier count had begun for a configuration, and returns whether there was one. */
    private boolean resume(SymbolicConfiguration mode) {
        CountSaver.Progress earlier = savedProgress(mode);
        if (earlier.doneParts().isEmpty()) {
            return false;
        }
        saved.root(mode).set(Forest.EMPTY);
        doneParts.removeAll(mode.index()).forEach(Forest.Root::close);
        moments.root(mode)
                .add(closures.get(mode.index())
                        .resume(
                                earlier.moments(),
                                earlier.doneParts(),
                                mode.dynamics().tick()));
        history.add(mode, moments(mode));
        return true;
    }

    /** With clocks, nearly all the work comes after this, and a save from here would lose what is known to be closed. */
    private int closeUnderSteps(SymbolicConfiguration mode, int arriving) {
        if (mode.dynamics().timed()) {
            return mode.saturation().close(arriving);
        }
        return mode.saturation().close(arriving, new TimeSaturation.Milestones() {
            @Override
            public boolean isDue() {
                return saver.isDue(task);
            }

            @Override
            public void add(int set) {
                int known = forest.union(forest.union(moments(mode), arriving), set);
                CountSaver.Progress own = new CountSaver.Progress(known, List.of());
                save(any -> any.index() == mode.index() ? own : soFar(any), false);
            }
        });
    }

    /** Returns whether its moments grew. */
    private boolean extend(SymbolicConfiguration mode, Set<SymbolicSwitch> news) {
        if (saver.isDue(task)) {
            save(this::soFar, false);
        }
        boolean resumed = resume(mode);
        int arriving = news.stream()
                .mapToInt(passage -> task.cross(passage, moments(task.modes.get(passage.source()))))
                .reduce(seeds(mode), forest::union);
        saved.root(mode).set(Forest.EMPTY);
        int known = moments(mode);
        if (forest.difference(arriving, known) == Forest.EMPTY) {
            return resumed;
        }
        TimeSaturation.Milestones milestones = history.milestonesOf(mode);
        if (milestones.isDue()) {
            milestones.add(forest.union(known, arriving));
        }
        int instant = forest.union(known, closeUnderSteps(mode, arriving));
        moments.root(mode)
                .set(closures.get(mode.index())
                        .close(instant, known, mode.dynamics().tick()));
        history.add(mode, moments(mode));
        return true;
    }
}
