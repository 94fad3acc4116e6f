package org.reachline.semantics.space;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.model.State;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/** The stored form of a space and of its key. Written by hand since it is read on the way to every first answer. */
final class SpaceFormat {
    private static final byte[] KIND_AND_VERSION = "space 3\n".getBytes(StandardCharsets.US_ASCII);
    private static final List<ComponentAction.Kind> KINDS =
            List.of(ComponentAction.Kind.START, ComponentAction.Kind.REACT, ComponentAction.Kind.WAIT);

    /** Stands where a test has its place, and is no place. */
    private static final int JUNCTION = Integer.MIN_VALUE;

    private SpaceFormat() {}

    /** Returns bytes that tell any two different nets apart. */
    static byte[] key(LocalNet net) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.write(KIND_AND_VERSION);
        out.writeUTF(net.rules().firing().name());
        out.writeUTF(net.rules().timing().name());
        writeList(out, net.tokens(), out::writeInt);
        writeList(out, net.transitions(), transition -> writeTransition(out, transition));
        return out.toByteArray();
    }

    static byte[] write(SpaceOutcome survey) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.writeInt(survey.maxStates());
        out.writeBoolean(survey.space().isPresent());
        survey.space().ifPresent(space -> {
            writeList(out, space.states(), state -> writeState(out, state));
            writeList(out, space.actions(), action -> writeAction(out, action));
            writeList(out, space.moves(), moves -> writeList(out, Ints.asList(moves), out::writeInt));
        });
        return out.toByteArray();
    }

    static SpaceOutcome read(byte[] bytes, LocalNet net) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        int maxStates = in.getInt();
        if (in.get() == 0) {
            return new SpaceOutcome(maxStates, Optional.empty());
        }
        List<State> states = readList(in, () -> readState(in, net.tokens().size()));
        List<ComponentAction> actions = readList(in, () -> readAction(in));
        List<int[]> moves = readList(in, () -> Ints.toArray(readList(in, in::getInt)));
        return new SpaceOutcome(maxStates, Optional.of(new Space(states, actions, moves)));
    }

    private static void writeTransition(ByteArrayDataOutput out, LocalTransition transition) {
        writeList(out, transition.takes(), take -> {
            out.writeInt(take.place());
            out.writeInt(take.weight());
            out.writeLong(take.earliest());
            out.writeLong(take.latest());
        });
        writeList(out, transition.puts(), put -> {
            out.writeInt(put.place());
            out.writeInt(put.weight());
        });
        writeList(out, transition.tests(), test -> writeCondition(out, test));
        out.writeBoolean(transition.anytime());
        writeLiterals(out, transition.conditions());
        writeList(out, transition.triggers(), trigger -> {
            writeList(out, trigger.drivers(), out::writeInt);
            out.writeInt(trigger.input());
        });
    }

    private static void writeCondition(ByteArrayDataOutput out, TokenCondition condition) {
        switch (condition) {
            case Transition.Test test -> {
                out.writeInt(test.place());
                out.writeInt(test.threshold());
                out.writeBoolean(test.atLeast());
            }
            case TokenCondition.Junction junction -> {
                out.writeInt(JUNCTION);
                out.writeBoolean(junction.needsAll());
                writeList(out, junction.operands(), operand -> writeCondition(out, operand));
            }
        }
    }

    /** Lists only the marked places, since all others have a clock of 0. */
    private static void writeState(ByteArrayDataOutput out, State state) {
        List<Integer> marked = IntStream.range(0, state.marking().length)
                .filter(place -> state.marking()[place] > 0)
                .boxed()
                .toList();
        writeList(out, marked, place -> {
            out.writeInt(place);
            out.writeInt(state.marking()[place]);
            out.writeLong(state.clocks()[place]);
        });
    }

    private static State readState(ByteBuffer in, int places) {
        int[] marking = new int[places];
        long[] clocks = new long[places];
        for (int left = in.getInt(); left > 0; left--) {
            int place = in.getInt();
            marking[place] = in.getInt();
            clocks[place] = in.getLong();
        }
        return new State(0, marking, clocks);
    }

    private static void writeAction(ByteArrayDataOutput out, ComponentAction action) {
        out.writeByte(KINDS.indexOf(action.kind()));
        writeList(out, action.fired(), out::writeInt);
        writeLiterals(out, action.needs());
        writeList(out, action.unless(), literals -> writeLiterals(out, literals));
    }

    private static ComponentAction readAction(ByteBuffer in) {
        return new ComponentAction(
                KINDS.get(in.get()), readList(in, in::getInt), readLiterals(in), readList(in, () -> readLiterals(in)));
    }

    private static void writeLiterals(ByteArrayDataOutput out, List<Literal> literals) {
        writeList(out, literals, literal -> {
            out.writeInt(literal.input());
            out.writeBoolean(literal.holds());
        });
    }

    private static List<Literal> readLiterals(ByteBuffer in) {
        return readList(in, () -> new Literal(in.getInt(), in.get() != 0));
    }

    private static <T> void writeList(ByteArrayDataOutput out, List<T> items, Consumer<T> writer) {
        out.writeInt(items.size());
        items.forEach(writer);
    }

    private static <T> List<T> readList(ByteBuffer in, Supplier<T> reader) {
        int size = in.getInt();
        List<T> items = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            items.add(reader.get());
        }
        return Collections.unmodifiableList(items);
    }
}
