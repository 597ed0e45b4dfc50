# One run on 10 machines. Use one namespace per run; docs/guides/machines.md has the commands.
apiVersion: v1
kind: Service
metadata:
  name: wildgate
spec:
  # Gives each pod the name HOSTNAME.wildgate, which its replacement keeps.
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app: wildgate
---
apiVersion: batch/v1
kind: Job
metadata:
  name: machine
spec:
  completionMode: Indexed
  # Both equal --machines below.
  completions: 10
  parallelism: 10
  podReplacementPolicy: Failed
  activeDeadlineSeconds: 3600
  ttlSecondsAfterFinished: 600
  template:
    metadata:
      labels:
        app: wildgate
    spec:
      subdomain: wildgate
      # `join` exits with 0 when the run ends. After a failure it joins again, with its data.
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      # These links would be variables named WILDGATE_*.
      enableServiceLinks: false
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app: wildgate
      containers:
        - name: join
          # Push the image from `scripts/package` to your registry.
          image: localhost/wildgate:0.6.0
          args:
            - join
            - --rendezvous=run.wildgate:7399
            - --host=machine-$(MACHINE_INDEX).wildgate
            - --data-dir=/data/network
            - --base-port=7400
          env:
            - name: MACHINE_INDEX
              valueFrom:
                fieldRef:
                  fieldPath: metadata.annotations['batch.kubernetes.io/job-completion-index']
            - name: WILDGATE_JOIN_TOKEN
              valueFrom:
                secretKeyRef:
                  name: wildgate
                  key: join-token
          resources:
            requests:
              cpu: "1"
              memory: 1Gi
          volumeMounts:
            - name: data
              mountPath: /data
      volumes:
        - name: data
          emptyDir: {}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: run
spec:
  backoffLimit: 0
  activeDeadlineSeconds: 3600
  ttlSecondsAfterFinished: 600
  template:
    metadata:
      labels:
        app: wildgate
    spec:
      hostname: run
      subdomain: wildgate
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      containers:
        - name: run
          # Replace it with an image that has your tests and the same release of `wildgate`.
          image: localhost/wildgate:0.6.0
          command:
            - wildgate
            - run
            - --machines=10
            - --rendezvous=run.wildgate:7399
            - --join-timeout=5m
            - --scenario=hostile
            - --
            # Replace it with your tests' command.
            - wildgate
            - draw
            - --min=1
            - --max=6
          env:
            - name: WILDGATE_JOIN_TOKEN
              valueFrom:
                secretKeyRef:
                  name: wildgate
                  key: join-token
          resources:
            requests:
              cpu: "1"
              memory: 1Gi
          volumeMounts:
            - name: data
              mountPath: /data
      volumes:
        - name: data
          emptyDir: {}
