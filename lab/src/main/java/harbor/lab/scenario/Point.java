package harbor.lab.scenario;

/** A place on a floor, in metres. */
public record Point(double x, double y) {
  public double metresTo(Point other) {
    double dx = x - other.x;
    double dy = y - other.y;
    return Math.sqrt(dx * dx + dy * dy);
  }

  /** The point that lies this part of the way to the goal, from 0 to 1. */
  Point towards(Point goal, double part) {
    return new Point(x + part * (goal.x - x), y + part * (goal.y - y));
  }
}
