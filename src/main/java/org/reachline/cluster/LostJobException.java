package org.reachline.cluster;

/** A client cannot learn what has become of a job. That says nothing of how the job ends. */
public final class LostJobException extends UnavailableException {
    private final String job;

    public LostJobException(String job, RuntimeException failure) {
        super("%s. The job may go on there: ask with 'reachline result %s', or cancel it"
                .formatted(failure.getMessage(), job));
        this.job = job;
    }

    public String job() {
        return job;
    }
}
