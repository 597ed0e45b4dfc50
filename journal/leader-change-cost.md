# Cheaper changes of leader

## Overload

## Slow disks
