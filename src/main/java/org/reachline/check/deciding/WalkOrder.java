package org.reachline.check.deciding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
import org.reachline.decide.Decider;
import org.reachline.decide.Decisions;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;
import org.reachline.walk.WalkDecider;

/**
 * The task of making one more slice of walks, in search of what a job's deciders have left open. Only the build that wrote its bytes reads them.
 *
 * @param model its {@link ModelBytes}
 * @param number each gives other walks
 */
public record WalkOrder(byte[] model, int number, Decisions known) {
    /** Neither a model nor a canonical task begins so. */
    private static final byte[] MARK = "further walks 1\n".getBytes(UTF_8);

    static boolean isOne(byte[] task) {
        return task.length >= MARK.length && Arrays.equals(task, 0, MARK.length, MARK, 0, MARK.length);
    }

    public byte[] toBytes() {
        NumberWriter parts = new NumberWriter().writeBytes(model).write(number).writeBytes(Cbor.write(known));
        return Bytes.concat(MARK, parts.toBytes());
    }

    static WalkOrder read(byte[] task) {
        NumberReader in = new NumberReader(task, MARK.length);
        return new WalkOrder(in.readBytes(), in.readInt(), Cbor.read(in.readBytes(), Decisions.class));
    }

    List<Decider> deciders() {
        return List.of((board, _) -> known.postTo(board), WalkDecider.further(number));
    }
}
