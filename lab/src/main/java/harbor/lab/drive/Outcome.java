package harbor.lab.drive;

/** A node's answer to one try at a chat step: exactly one of these is called. */
public interface Outcome {
  /**
   * @param stamp the time that clients show for the event, on the scenario's clock
   */
  void confirmed(int eventBytes, double stamp);

  void stillCatchingUp();

  void refused(String why);
}
