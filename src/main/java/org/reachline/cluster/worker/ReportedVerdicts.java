package org.reachline.cluster.worker;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.reachline.check.VerdictLog;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.Report;
import org.reachline.decide.Decisions;
import org.reachline.model.task.VerdictsSoFar;

/** Tells the leader of one driver's verdicts, with the rulings behind them. Any thread may use it as a log. */
final class ReportedVerdicts implements VerdictLog {
    /** The catalog holds a job's rulings, so past this size its further verdicts wait for its result. */
    static final int MOST_BYTES = 2 << 20;

    private final DriverId driver;
    private final List<Packed> earlier;
    private final boolean local;
    private final Executor whileDriven;
    private final Consumer<Report> reports;

    // Only the environment's thread uses the rest.
    private final List<Packed> told = new ArrayList<>();
    private Optional<VerdictsSoFar> latest = Optional.empty();
    private long bytes;

    /**
     * @param earlier the rulings of the job's earlier drivers
     * @param local whether the job ends with this process, and so needs no rulings kept
     * @param whileDriven runs on the environment's thread, unless the driver has been dropped
     */
    ReportedVerdicts(
            DriverId driver, List<Packed> earlier, boolean local, Executor whileDriven, Consumer<Report> reports) {
        this.driver = driver;
        this.earlier = earlier;
        this.local = local;
        this.whileDriven = whileDriven;
        this.reports = reports;
        bytes = Packed.sizeOf(earlier);
    }

    @Override
    public void show(VerdictsSoFar known, News news) {
        List<Packed> rulings =
                local || (news.rulings().rulings().isEmpty() && !news.rulings().distrusted())
                        ? List.of()
                        : List.of(Packed.ofValue(news));
        whileDriven.execute(() -> {
            bytes += Packed.sizeOf(rulings);
            if (bytes <= MOST_BYTES) {
                reports.accept(new Report.VerdictsKnown(driver, known, told.size(), rulings));
                told.addAll(rulings);
                latest = Optional.of(known);
            }
        });
    }

    @Override
    public List<Decisions> shownEarlier() {
        return Lists.transform(earlier, news -> news.unpack(News.class).rulings());
    }

    int inheritedParts() {
        return earlier.size();
    }

    /** Says it all again, in a new session. Call it on the environment's thread. */
    void repeat() {
        latest.ifPresent(known -> reports.accept(new Report.VerdictsKnown(driver, known, 0, List.copyOf(told))));
    }
}
