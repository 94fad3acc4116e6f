package org.reachline.states.symbolic.marking;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.semantics.step.Nets;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.symbolic.loop.ScanCycle;

/**
 * Packs a task's markings into a fixed number of ints, called words. The lowest bits hold the configuration, and the rest
 * its {@link MarkingField}s. Equal markings have equal words in every process. Immutable.
 *
 * <p>Every reachable marking fits, except that the widths of counters are guesses. A search that outgrows one starts again
 * with a codec of a higher <i>generosity</i>.
 */
public final class MarkingCodec {
    /** The generosity at which a counter holds every number of tokens that a place may have. */
    public static final int WIDEST = 3;

    private static final int FEWEST_BITS = 2;

    private final Nets nets;
    private final ScanCycle scan;
    private final PlaceOrder order;
    private final int generosity;
    private final int configurationMask;
    private final Fields[] fields;
    private final int words;

    /** For each configuration in turn, the spare bits of its counters in each word. */
    private final int[] overflowBits;

    /** For each configuration, or none if it has no regions. */
    private final Regions.Sum[] regionSums;

    public MarkingCodec(Nets nets, int generosity) {
        regionSums = new Regions.Sum[0];
        this.nets = nets;
        this.generosity = generosity;
        scan = ScanCycle.of(nets);
        order = new PlaceOrder(nets);
        int configurationBits = Fields.bitsFor(nets.size() - 1);
        configurationMask = (1 << configurationBits) - 1;
        List<List<PlaceComponent>> components = new ArrayList<>();
        IntStream.range(0, nets.size()).forEach(_ -> components.add(new ArrayList<>()));
        for (PlaceComponent component : PlaceComponent.findAll(nets, order)) {
            component
                    .places()
                    .keySet()
                    .forEach(configuration -> components.get(configuration).add(component));
        }
        long[] largest = largestNumbers();
        fields = new Fields[nets.size()];
        Arrays.setAll(
                fields,
                configuration -> new Fields(
                        nets.get(configuration),
                        configuration,
                        order,
                        components.get(configuration),
                        configurationBits,
                        scan.busiestPlaces(configuration, nets.get(configuration)),
                        (placeClass, component, index) -> counterBits(largest[placeClass], component, index)));
        words = Arrays.stream(fields).mapToInt(Fields::words).reduce(PackedWords.FEWEST, Math::max);
        overflowBits = new int[nets.size() * words];
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            for (MarkingField counter : fields[configuration].counters()) {
                overflowBits[configuration * words + counter.word] |= counter.overflowBit();
            }
        }
    }

    private MarkingCodec(MarkingCodec plain, Regions regions) {
        nets = plain.nets;
        scan = plain.scan;
        order = plain.order;
        generosity = plain.generosity;
        configurationMask = plain.configurationMask;
        fields = plain.fields;
        words = plain.words;
        overflowBits = plain.overflowBits;
        regionSums = new Regions.Sum[fields.length];
        Arrays.setAll(regionSums, configuration -> regions.new Sum(fields[configuration], order, configuration));
    }

    /** Returns a codec that packs alike, and whose {@link #clockHash} is a marking's region. */
    public MarkingCodec with(Regions regions) {
        return new MarkingCodec(this, regions);
    }

    public ScanCycle scan() {
        return scan;
    }

    public boolean hasRegions() {
        return regionSums.length > 0;
    }

    /** Returns a place that a transition changes, or -1 if there is none. All those are of one component. */
    public static int homeOf(Transition transition) {
        return !transition.takes().isEmpty()
                ? transition.takes().getFirst().place()
                : transition.puts().isEmpty()
                        ? -1
                        : transition.puts().getFirst().place();
    }

    public Nets nets() {
        return nets;
    }

    public PlaceOrder order() {
        return order;
    }

    public int generosity() {
        return generosity;
    }

    public int words() {
        return words;
    }

    public Fields fields(int configuration) {
        return fields[configuration];
    }

    /** The marking's words begin at {@code at}. */
    public int configurationOf(int[] markings, int at) {
        return markings[at] & configurationMask;
    }

    public boolean fits(State state) {
        for (MarkingField counter : fields[state.configuration()].counters()) {
            if (state.marking()[counter.places[0]] > counter.mask) {
                return false;
            }
        }
        return true;
    }

    /** Throws {@link OutgrownException} if the state's marking does not fit. */
    public int[] pack(State state) {
        if (!fits(state)) {
            throw new OutgrownException(state);
        }
        return pack(state.configuration(), state.marking());
    }

    /** The tokens fit. */
    public int[] pack(int configuration, int[] tokens) {
        int[] marking = new int[words];
        marking[0] = configuration;
        for (MarkingField field : fields[configuration].all()) {
            marking[field.word] |= field.valueOf(place -> tokens[place]) << field.shift;
        }
        return marking;
    }

    /** Returns the tokens of each place. */
    public int[] unpackTokens(int[] markings, int at) {
        int configuration = configurationOf(markings, at);
        int[] tokens = new int[nets.get(configuration).placeCount()];
        for (MarkingField field : fields[configuration].all()) {
            int value = field.valueIn(markings, at);
            for (int index = 0; index < field.places.length; index++) {
                tokens[field.places[index]] = field.tokens(value, index);
            }
        }
        return tokens;
    }

    /** Returns the marking with all clocks at 0. */
    public State unpack(int[] markings, int at) {
        int[] tokens = unpackTokens(markings, at);
        return new State(configurationOf(markings, at), tokens, new long[tokens.length]);
    }

    public boolean hasCounters() {
        return Arrays.stream(fields).anyMatch(own -> own.counters().length > 0);
    }

    /** Whether one of the first few markings is {@link #overflowing}. */
    public boolean anyOverflows(int[] markings, int count) {
        int set = 0;
        for (int index = 0; index < count; index++) {
            set |= PackedWords.commonBits(
                    markings, index * words, overflowBits, configurationOf(markings, index * words) * words, words);
        }
        return set != 0;
    }

    /** Returns a counter that a step has filled beyond its width, if there is one. */
    public @Nullable MarkingField overflowing(int[] markings, int at) {
        for (MarkingField counter : fields[configurationOf(markings, at)].counters()) {
            if ((markings[at + counter.word] & counter.overflowBit()) != 0) {
                return counter;
            }
        }
        return null;
    }

    /** Returns the next generosity at which a counter is wider. Some counter can still grow. */
    public int nextGenerosity() {
        int narrowest = Arrays.stream(fields)
                .flatMap(own -> Arrays.stream(own.counters()))
                .mapToInt(counter -> Integer.bitCount(counter.mask))
                .min()
                .orElseThrow();
        int next = generosity + 1;
        while (next > 1 && leastBits(next) <= narrowest) {
            next++;
        }
        return next;
    }

    /** Returns the marking's region if there are any, and else a hash of which timed places are marked. See {@link Fields#clockHash}. */
    public int clockHash(int[] markings, int at) {
        int configuration = configurationOf(markings, at);
        return hasRegions()
                ? regionSums[configuration].of(markings, at)
                : fields[configuration].clockHash(markings, at);
    }

    /** Writes the {@link #clockHash} of each of the first few markings. */
    public void findClockHashes(int[] markings, int count, int[] hashes) {
        for (int index = 0; index < count; index++) {
            hashes[index] = clockHash(markings, index * words);
        }
    }

    /** Returns a hash of the whole marking, whose high bits are the best. */
    public long hash(int[] markings, int at) {
        return PackedWords.hash(markings, at, words);
    }

    /** Returns, for each class of places, the largest number that the model names for it. */
    private long[] largestNumbers() {
        long[] largest = new long[order.classLimit()];
        for (int index = 0; index < nets.size(); index++) {
            int configuration = index;
            Numbers numbers = (place, number) -> {
                if (place != Transition.Test.NO_PLACE) {
                    int placeClass = order.classOf(configuration, place);
                    largest[placeClass] = Math.max(largest[placeClass], number);
                }
            };
            int[] declared = nets.declared(configuration).marking();
            IntStream.range(0, declared.length).forEach(place -> numbers.name(place, declared[place]));
            for (Transition transition : nets.get(configuration).configuration().transitions()) {
                transition.takes().forEach(take -> numbers.name(take.place(), take.weight()));
                transition.puts().forEach(put -> numbers.name(put.place(), put.weight()));
                transition.tests().forEach(test -> numbers.name(test.place(), test.threshold()));
            }
        }
        return largest;
    }

    private interface Numbers {
        void name(int place, int number);
    }

    /**
     * At first a counter only has room for the numbers that the model names for its component. Most counters are places that
     * signals keep safe, and those that count further mostly do so early in the search.
     */
    private int counterBits(long largestNumber, LocalStates component, int place) {
        if (generosity == 0 && largestNumber <= 1 && component.seemsSafe(place)) {
            return 1;
        }
        long expected = Math.max(largestNumber + 1, Math.min(component.largestNumber(), Short.MAX_VALUE));
        return Math.clamp(Fields.bitsFor(expected) + Math.min(1, generosity), leastBits(generosity), Integer.SIZE - 1);
    }

    private static int leastBits(int generosity) {
        return generosity == 0 ? FEWEST_BITS : (Byte.SIZE << (generosity - 1)) - 1;
    }
}
