package org.reachline.explore.coordinator;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.FileFinder;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.SearchMessage;
import org.slf4j.LoggerFactory;

/** Has a {@link CheckpointMender} look after the checkpoint of a run that has no attempt. It ends when it is told to. */
public final class CheckpointKeeper extends Actor {
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Checkpoints checkpoints;
    private final CheckpointMender mender;
    private final FileFinder finder;

    public CheckpointKeeper(SearchSession session, CheckpointLog log) {
        checkpoints = new Checkpoints(session, this, log, List::of);
        mender = new CheckpointMender(session, this, checkpoints, List::of);
        finder = new FileFinder(session, this, ReaderPatience.ENDLESS, List.of());
        execute(() -> readFirstOf(checkpoints.committed().iterator()));
    }

    private void readFirstOf(Iterator<Pointer> pointers) {
        if (pointers.hasNext()) {
            Pointer pointer = pointers.next();
            finder.find(
                    pointer.manifest(),
                    bytes -> checkpoints.resume(pointer, Manifest.read(bytes)),
                    () -> readFirstOf(pointers));
        }
    }

    @Override
    protected long advance() {
        finder.advance();
        mender.advance();
        return REST_NANOS;
    }

    @Override
    protected void receive(SearchMessage message) {
        end();
    }

    @Override
    protected void fail(SearchMessage.Failure failure) {
        LoggerFactory.getLogger(CheckpointKeeper.class).warn("a checkpoint was not mended: {}", failure.message());
        end();
    }
}
