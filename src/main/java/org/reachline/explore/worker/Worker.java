package org.reachline.explore.worker;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Group;
import org.reachline.explore.group.Ownership;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Counts;
import org.reachline.explore.message.Layout;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Slice;
import org.reachline.graph.OutgrownException;

/** A worker's side of the protocol: it obeys waves, reports for its subtree, and leaves when the attempt is over. */
public final class Worker extends Actor {
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long MAX_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Session session;
    private final int self;
    private int[] children = {};
    private Order.Phase phase = Order.Phase.HOLD;
    private @Nullable Search search;
    private @Nullable Holding holding;
    private @Nullable Owner owner;
    private @Nullable Walker walker;
    private Message.@Nullable Report report;
    private int reportsDue;
    private int segmentsOpened;
    private boolean outgrown;
    private long bytesSent;
    private long heardNanos;

    public Worker(Session session, int self) {
        this.session = session;
        this.self = self;
        heardNanos = session.environment().nanoTime();
    }

    @Override
    protected void receive(Message message) {
        switch (message) {
            case Message.Wave wave -> obey(wave);
            case Message.Report below -> collect(below);
            case Message.Bundle bundle -> {
                if (owner != null) {
                    owner.accept(bundle);
                }
            }
            case Message.Walk walk -> walk(walk);
            case Message.Walked walked -> sendUp(walked);
            case Message.Failure failure -> fail(failure);
            case Message.Stop _ -> leave();
        }
    }

    private void obey(Message.Wave wave) {
        heardNanos = session.environment().nanoTime();
        children = Group.childrenOf(self, wave.span());
        for (int child : children) {
            send(
                    child,
                    wave.order() instanceof Order.Reset reset
                            ? new Message.Wave(wave.span(), forSubtree(reset, child))
                            : wave);
        }
        switch (wave.order()) {
            case Order.Join _ -> {}
            case Order.Reset reset -> reset(reset);
            case Order.Arrange order -> arrange(order);
            case Order.Poll poll -> enter(poll);
            case Order.Cut _ -> requireNonNull(search).log().cut();
            case Order.Survey(int sampleStates) ->
                requireNonNull(search).note(requireNonNull(owner).load(sampleStates));
        }
        reportsDue = children.length + 1;
        collect(new Message.Report(
                owner == null ? Counts.NONE : owner.counts(bytesSent),
                search == null || outgrown ? List.of() : search.tallies(),
                search == null ? List.of() : search.takeNotes()));
    }

    private void enter(Order.Poll poll) {
        phase = poll.phase();
        if (owner != null) {
            owner.lag(poll.lagNanos());
        }
    }

    private static Order.Reset forSubtree(Order.Reset reset, int root) {
        return new Order.Reset(
                reset.encoding(),
                reset.adoptions().stream()
                        .filter(adoption -> Group.inSubtree(adoption.keeper(), root))
                        .toList(),
                reset.holders(),
                reset.newcomersOnly());
    }

    private void reset(Order.Reset reset) {
        if (search != null && reset.newcomersOnly()) {
            return;
        }
        dropOwner();
        dropHolding();
        outgrown = false;
        session.group().meet(reset.holders());
        search = new Search(
                session,
                this,
                session.graph(reset.encoding()),
                () -> Slice.segmentOf(session.group().plan().generation(), self, segmentsOpened++));
        for (Order.Adoption adoption : reset.adoptions()) {
            if (adoption.keeper() == self) {
                search.log().adopt(adoption.segment(), adoption.expanded());
            }
        }
        if (self == 0 && reset.adoptions().isEmpty()) {
            for (int entry : session.task().entries()) {
                search.log().append(search.graph().entry(entry), 1, Slice.ENTRY);
            }
        }
    }

    private void arrange(Order.Arrange order) {
        dropOwner();
        Layout layout = order.layout();
        Search current = requireNonNull(search);
        Ownership ownership = new Ownership(current.shape(), layout, session.attempt());
        if (layout.reweighed()) {
            requireNonNull(holding).reweigh(ownership);
        } else {
            dropHolding();
            holding = new Holding(current.shape(), session.environment().memory(), ownership, (long)
                    (order.states() * layout.shareOf(self)));
        }
        owner = new Owner(session, self, current, layout, holding, this::send);
    }

    private void dropHolding() {
        if (holding != null) {
            holding.close();
            holding = null;
        }
    }

    private void dropOwner() {
        phase = Order.Phase.HOLD;
        walker = null;
        if (owner != null) {
            owner.close();
            owner = null;
        }
    }

    private void collect(Message.Report part) {
        report = report == null ? part : report.plus(part);
        if (--reportsDue == 0) {
            sendUp(report);
            report = null;
        }
    }

    private void walk(Message.Walk walk) {
        if (walk.keeper() != self) {
            IntStream.of(children)
                    .filter(child -> Group.inSubtree(walk.keeper(), child))
                    .forEach(child -> send(child, walk));
        } else if (owner != null && owner.epoch() == walk.epoch()) {
            if (walker == null) {
                walker = new Walker(requireNonNull(search));
            }
            walker.add(walk);
        }
    }

    @Override
    protected long advance() {
        if (session.group().nodes() > 1 && session.environment().nanoTime() - heardNanos > SILENCE_NANOS) {
            throw new InterruptedAttemptException("the coordinator fell silent");
        }
        if (search == null || owner == null || outgrown) {
            return MAX_REST_NANOS;
        }
        search.log().advance();
        if (walker != null && walker.advance(this::sendUp)) {
            return 0;
        }
        try {
            return Math.min(MAX_REST_NANOS, owner.advance(phase));
        } catch (OutgrownException e) {
            outgrown = true;
            search.note(new Note.Outgrown(e.source()));
            return MAX_REST_NANOS;
        }
    }

    private void send(int to, Message message) {
        bytesSent += session.send(this, to, message);
    }

    private void sendUp(Message message) {
        send(Group.parentOf(self), message);
    }

    @Override
    protected void fail(Message.Failure failure) {
        leave();
        sendUp(failure);
    }

    private void leave() {
        end();
        dropOwner();
        dropHolding();
        search = null;
        for (int child : children) {
            send(child, new Message.Stop());
        }
    }
}
